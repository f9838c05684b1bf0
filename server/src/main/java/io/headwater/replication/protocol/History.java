package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that led to a partition's data, oldest first.
 *
 * @param createdMillis when the first source started; no write is older
 */
public record History(long createdMillis, List<Branch> branches) {
  public static final History EMPTY = new History(0, List.of());

  private static final Version UNLIMITED = new Version(Long.MAX_VALUE, Long.MAX_VALUE);

  /** An epoch, and the position in the previous one through which its source was complete. */
  public record Branch(long epoch, Version fork) {}

  public static History readFrom(ByteReader reader) {
    return new History(
        reader.readVarint(),
        reader.readList(input -> new Branch(input.readLong(), Version.readFrom(input))));
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarint(createdMillis)
        .writeList(
            branches, (branch, output) -> branch.fork.writeTo(output.writeLong(branch.epoch)));
  }

  public boolean isEmpty() {
    return branches.isEmpty();
  }

  /** Returns the first epoch, which identifies the deployment, or {@link Epochs#NONE}. */
  public long getRootEpoch() {
    return isEmpty() ? Epochs.NONE : branches.getFirst().epoch;
  }

  public long getLastEpoch() {
    return isEmpty() ? Epochs.NONE : branches.getLast().epoch;
  }

  /** Returns the history of {@code epoch}, which starts at {@code completePosition}. */
  public History createBranch(long epoch, Version completePosition, long nowMillis) {
    // A site in the middle of a reset is complete through nothing, but stays in its deployment.
    Version fork = Version.max(completePosition, new Version(getRootEpoch(), 0));
    List<Branch> ancestors = new ArrayList<>(branches);
    ancestors.removeIf(branch -> branch.epoch > fork.epoch());
    ancestors.add(new Branch(epoch, fork));
    return new History(isEmpty() ? nowMillis : createdMillis, ancestors);
  }

  /** Returns whether the change at {@code version} is part of this history. */
  public boolean containsVersion(Version version) {
    for (int index = 0; index < branches.size(); index++) {
      if (branches.get(index).epoch == version.epoch()) {
        return !version.isAfter(getEnd(index));
      }
    }
    return false;
  }

  /**
   * Returns the last position that both histories contain. It is above all positions if they are
   * equal.
   */
  public Version findCommonPrefix(History other) {
    int sharedCount = 0;
    while (sharedCount < Math.min(branches.size(), other.branches.size())
        && branches.get(sharedCount).equals(other.branches.get(sharedCount))) {
      sharedCount++;
    }
    return sharedCount == 0
        ? Version.ZERO
        : Version.min(getEnd(sharedCount - 1), other.getEnd(sharedCount - 1));
  }

  /**
   * Returns {@code position} in the epoch that forks there, or null if none does. A source that
   * raises its epoch continues at that position.
   */
  public @Nullable Version findContinuation(Version position) {
    for (Branch branch : branches) {
      if (branch.fork.equals(position)) {
        return new Version(branch.epoch, position.sequence());
      }
    }
    return null;
  }

  public boolean containsEpoch(long epoch) {
    return branches.stream().anyMatch(branch -> branch.epoch == epoch);
  }

  private Version getEnd(int index) {
    return index + 1 < branches.size() ? branches.get(index + 1).fork : UNLIMITED;
  }
}
