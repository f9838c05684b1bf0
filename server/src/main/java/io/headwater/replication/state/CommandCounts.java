package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * The keys that one {@code lost-writes} command has removed from a partition's list. The entry that
 * removes them stores this record, so the command's result survives any number of leader changes.
 *
 * @param unknownOutcomeCount discarded lost writes that an interrupted apply may have applied
 * @param preUpgradeCount the part of {@code lostWriteCount} that an earlier release lost
 */
public record CommandCounts(
    long commandId,
    long lostWriteCount,
    long conflictCount,
    long unknownOutcomeCount,
    long preUpgradeCount) {
  static CommandCounts createEmpty(long commandId) {
    return new CommandCounts(commandId, 0, 0, 0, 0);
  }

  static CommandCounts readFrom(ByteReader reader) {
    return new CommandCounts(
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(commandId).writeVarint(lostWriteCount).writeVarint(conflictCount);
    writer.writeVarint(unknownOutcomeCount).writeVarint(preUpgradeCount);
  }
}
