package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;

/**
 * Which slot groups have diverged or quarantined keys. The encoding is the components in order.
 *
 * @param groups those that may have {@link DivergedKey} rows
 * @param listingGroups those of {@code groups} that are published, and whose rows are being listed
 * @param quarantiningGroups those of {@code groups} in which a row may quarantine its key
 * @param quarantinedKeyCounts the number of rows of the {@code Quarantine}
 */
public record DivergenceState(
    long groups, long listingGroups, long quarantiningGroups, GroupCounts quarantinedKeyCounts) {
  static final DivergenceState EMPTY =
      new DivergenceState(SlotGroups.NONE, SlotGroups.NONE, SlotGroups.NONE, GroupCounts.ZERO);

  static DivergenceState readFrom(ByteReader reader) {
    return new DivergenceState(
        reader.readLong(), reader.readLong(), reader.readLong(), GroupCounts.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(groups).writeLong(listingGroups).writeLong(quarantiningGroups);
    quarantinedKeyCounts.writeTo(writer);
  }

  /** Returns the groups whose {@link DivergedKey} rows are in effect as a quarantine. */
  public long getPendingQuarantineGroups() {
    return listingGroups & quarantiningGroups;
  }

  /** Returns the groups in which a read may be refused. */
  public long getQuarantineGroups() {
    return getPendingQuarantineGroups() | quarantinedKeyCounts.getNonzeroGroups();
  }

  public DivergenceState addKey(Key key, DivergenceHook.Verdict verdict) {
    long group = SlotGroups.createMask(key.getSlotGroup());
    return new DivergenceState(
        groups | group,
        listingGroups,
        verdict == DivergenceHook.Verdict.QUARANTINE
            ? quarantiningGroups | group
            : quarantiningGroups,
        quarantinedKeyCounts);
  }

  public DivergenceState beginListing(long publishedGroups) {
    return new DivergenceState(
        groups,
        listingGroups | (groups & publishedGroups),
        quarantiningGroups,
        quarantinedKeyCounts);
  }

  /** Returns this state after the {@link DivergedKey} rows of {@code removedGroups} are deleted. */
  public DivergenceState removeGroups(long removedGroups) {
    return new DivergenceState(
        groups & ~removedGroups,
        listingGroups & ~removedGroups,
        quarantiningGroups & ~removedGroups,
        quarantinedKeyCounts);
  }

  public DivergenceState withQuarantinedKeyCounts(GroupCounts counts) {
    return new DivergenceState(groups, listingGroups, quarantiningGroups, counts);
  }
}
