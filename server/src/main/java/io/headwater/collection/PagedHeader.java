package io.headwater.collection;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Records;

/**
 * The record at the key of a paged collection. It does not depend on the key's name, so a rename
 * moves only this record. Its payload has a fixed size:
 *
 * <pre>
 * collectionId (8) | nextPageNumber (8) | count (4) | byteCount (8) | fingerprint (4) |
 * entryRoot | memberRoot; a root is a page number (8) and a level (1)
 * </pre>
 *
 * @param collectionId unique within the key's slot; see {@link PageKeys}
 * @param byteCount see {@link CollectionView#getByteCount}
 * @param fingerprint a hash of all edits so far. Two histories can give a header the same version,
 *     and fullsync must then find it different, so that the lost one is listed.
 * @param memberRoot the root of a sorted set's member index, and otherwise {@link Root#NONE}
 */
public record PagedHeader(
    ValueType type,
    long expiryMillis,
    long collectionId,
    long nextPageNumber,
    int count,
    long byteCount,
    int fingerprint,
    Root entryRoot,
    Root memberRoot) {
  private static final int PAYLOAD_BYTES = 50;

  /** The top page of a tree or subtree. Leaves have {@code level} 0. */
  public record Root(long pageNumber, int level) {
    static final Root NONE = new Root(0, 0);

    static Root readFrom(ByteReader reader) {
      return new Root(reader.readLong(), reader.readByte());
    }

    void writeTo(ByteWriter writer) {
      writer.writeLong(pageNumber).writeByte(level);
    }
  }

  public static boolean isHeader(byte[] record) {
    return (Records.getType(record) & ValueType.PAGED_FLAG) != 0
        && record.length == Records.getPayloadOffset(record) + PAYLOAD_BYTES;
  }

  /** Returns false if a record of {@code recordBytes} is no header, so that it need not be read. */
  public static boolean hasHeaderSize(int recordBytes) {
    return recordBytes == 1 + PAYLOAD_BYTES || recordBytes == 1 + Long.BYTES + PAYLOAD_BYTES;
  }

  public static PagedHeader decodeHeader(byte[] record) {
    var reader = new ByteReader(record, Records.getPayloadOffset(record), PAYLOAD_BYTES);
    return new PagedHeader(
        ValueType.getTypeOf(record),
        Records.getExpiryMillis(record),
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        reader.readLong(),
        reader.readInt(),
        Root.readFrom(reader),
        Root.readFrom(reader));
  }

  /** Returns the size of the entries in both trees. */
  public long countLeafBytes() {
    return memberRoot.equals(Root.NONE) ? byteCount : 2 * byteCount;
  }

  byte[] encodeRecord() {
    ByteWriter writer =
        Records.startRecord(type.code | ValueType.PAGED_FLAG, expiryMillis, PAYLOAD_BYTES);
    writer.writeLong(collectionId).writeLong(nextPageNumber).writeInt(count).writeLong(byteCount);
    entryRoot.writeTo(writer.writeInt(fingerprint));
    memberRoot.writeTo(writer);
    return writer.getBuffer();
  }
}
