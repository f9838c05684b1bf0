package io.headwater.storage.rocks;

import static io.headwater.binary.ByteWriter.getSizedLength;

import io.headwater.binary.ByteWriter;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.util.List;

/**
 * Serializes mutations as a RocksDB {@code WriteBatch}, so that a batch crosses JNI once instead of
 * once per mutation. This is RocksDB's log format (db/write_batch.cc), which it keeps stable.
 *
 * <pre>
 * 8 bytes  sequence number, which RocksDB assigns
 * 4 bytes  mutation count, little-endian
 * each     tag | varint column family id | sized key | sized value or end key, if any
 * </pre>
 */
final class RocksBatchEncoder {
  private static final int DELETE_TAG = 0x4;
  private static final int PUT_TAG = 0x5;
  private static final int DELETE_RANGE_TAG = 0xE;
  private static final int HEADER_BYTES = 12;

  private RocksBatchEncoder() {}

  /** RocksDB numbers column families in the order of their creation, that of {@link Family}. */
  @SuppressWarnings("EnumOrdinal")
  static byte[] encodeBatch(List<Mutation> plainMutations) {
    List<Mutation> mutations = plainMutations.stream().map(RocksBatchEncoder::encodeValue).toList();
    int length = HEADER_BYTES;
    for (Mutation mutation : mutations) {
      length +=
          2
              + switch (mutation) {
                case Mutation.Put put -> getSizedLength(put.key()) + getSizedLength(put.value());
                case Mutation.Delete delete -> getSizedLength(delete.key());
                case Mutation.DeleteRange range ->
                    getSizedLength(range.startKey()) + getSizedLength(range.endKey());
              };
    }
    ByteWriter writer = new ByteWriter(length);
    writer.writeLong(0).writeInt(Integer.reverseBytes(mutations.size()));
    for (Mutation mutation : mutations) {
      int familyId = mutation.family().ordinal();
      switch (mutation) {
        case Mutation.Put put -> {
          writer.writeByte(PUT_TAG).writeByte(familyId);
          writer.writeSizedBytes(put.key()).writeSizedBytes(put.value());
        }
        case Mutation.Delete delete ->
            writer.writeByte(DELETE_TAG).writeByte(familyId).writeSizedBytes(delete.key());
        case Mutation.DeleteRange range -> {
          writer.writeByte(DELETE_RANGE_TAG).writeByte(familyId);
          writer.writeSizedBytes(range.startKey()).writeSizedBytes(range.endKey());
        }
      }
    }
    return writer.getBuffer();
  }

  private static Mutation encodeValue(Mutation mutation) {
    return mutation instanceof Mutation.Put put
            && put.family() == Family.RECORDS
            && !put.compressed()
        ? new Mutation.Put(
            put.family(), put.key(), ValueCompressor.encodeValue(put.family(), put.value()))
        : mutation;
  }
}
