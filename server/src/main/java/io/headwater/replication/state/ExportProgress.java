package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.LinearHistory;
import io.headwater.replication.protocol.SlotGroupMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the listing of lost writes needs to know about the diverged slot groups. It outlasts their
 * {@link GroupState#divergence}, because keys are listed after their group's publication.
 */
public final class ExportProgress {
  /**
   * A slot group as it was before its repair.
   *
   * @param position that of its state
   * @param fork the last position that the new history contains too
   * @param grouping how far its lost transactions are known
   */
  public record DivergedGroup(Version position, Version fork, Incident.Grouping grouping) {
    private static DivergedGroup readFrom(ByteReader reader) {
      return new DivergedGroup(
          Version.readFrom(reader),
          Version.readFrom(reader),
          reader.readEnum(Incident.Grouping.values()));
    }

    private void writeTo(ByteWriter writer) {
      position.writeTo(writer);
      fork.writeTo(writer);
      writer.writeEnum(grouping);
    }
  }

  private final SlotGroupMap<Optional<DivergedGroup>> groups;

  /** The group of each lost transaction by its sequence. Loaded once per Raft term. */
  public @Nullable Long2LongMap groupIds;

  /** How many entries of each lost paged collection this leader has copied. Not stored. */
  public final Map<Key, Integer> copiedEntryCounts = new HashMap<>();

  public ExportProgress(IntFunction<@Nullable DivergedGroup> groups) {
    this(SlotGroupMap.computeValues(slotGroup -> Optional.ofNullable(groups.apply(slotGroup))));
  }

  private ExportProgress(SlotGroupMap<Optional<DivergedGroup>> groups) {
    this.groups = groups;
  }

  static ExportProgress readFrom(ByteReader reader) {
    return new ExportProgress(
        SlotGroupMap.readFrom(
            reader, input -> Optional.ofNullable(input.readNullable(DivergedGroup::readFrom))));
  }

  /**
   * Reads the progress of a former source of release 0.2.0 or 0.3.0, which lists {@code incident}.
   */
  static ExportProgress readEarlierFormat(ByteReader reader, Incident incident) {
    var _ = LinearHistory.readFrom(reader);
    var _ = reader.readList(ByteReader::readLong);
    Version fork = Objects.requireNonNullElse(incident.fork, Version.ZERO);
    var group =
        new DivergedGroup(new Version(incident.epoch, fork.sequence()), fork, incident.grouping);
    return new ExportProgress(_ -> group);
  }

  void writeTo(ByteWriter writer) {
    groups.writeTo(
        writer,
        (group, output) -> output.writeNullable(group.orElse(null), DivergedGroup::writeTo));
  }

  /** Returns null unless {@code slotGroup} has diverged. */
  public @Nullable DivergedGroup findGroup(int slotGroup) {
    return groups.getValue(slotGroup).orElse(null);
  }

  public Stream<DivergedGroup> listGroups() {
    return groups.listValues().flatMap(Optional::stream);
  }
}
