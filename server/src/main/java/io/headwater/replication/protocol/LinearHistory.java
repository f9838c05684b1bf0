package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.record.Version;
import java.util.List;
import java.util.Objects;

/** A history as releases through 0.3.0 stored it: a chain of epochs, the oldest first. */
public record LinearHistory(long createdMillis, List<Branch> branches) {
  /** An epoch, and the position in the previous one that all slot groups continue. */
  public record Branch(long epoch, Version fork) {
    public Branch {
      Objects.requireNonNull(fork);
    }
  }

  public static LinearHistory readFrom(ByteReader reader) {
    return new LinearHistory(
        reader.readVarint(),
        reader.readList(input -> new Branch(input.readLong(), Version.readFrom(input))));
  }

  /** All sites must derive the same tree, so its branches have the identifier 0. */
  public History convertToTree() {
    return new History(
        createdMillis,
        branches.stream()
            .map(
                branch ->
                    new History.Branch(
                        branch.epoch,
                        0,
                        SlotGroupMap.createUniform(new HistoryPosition(branch.fork, 0)),
                        SourceTime.UNKNOWN))
            .toList(),
        List.of());
  }
}
