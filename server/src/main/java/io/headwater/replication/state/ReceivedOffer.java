package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;

/**
 * How much of one sink's offer the source has compared with its own keys in its current epoch.
 *
 * @param nextHash the first key hash that it has not compared, or 0 if it has compared all
 */
public record ReceivedOffer(OfferBasis basis, long nextHash) {
  static ReceivedOffer readFrom(ByteReader reader, int formatVersion) {
    return new ReceivedOffer(OfferBasis.readFrom(reader, formatVersion), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    basis.writeTo(writer);
    writer.writeLong(nextHash);
  }

  public boolean coversKey(Key key) {
    return Long.compareUnsigned(key.getHash(), nextHash - 1) <= 0;
  }

  /** Returns whether the offer has reached the end of the slot group of {@code key}. */
  public boolean coversSlotGroup(Key key) {
    return nextHash == 0
        || key.getSlotGroup() < Key.getLeaf(nextHash) * Key.SLOT_GROUP_COUNT / Key.LEAF_COUNT;
  }
}
