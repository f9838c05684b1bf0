package io.headwater.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.delta.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.Table;
import io.headwater.storage.migration.LegacyView.LegacyFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Writes a database of store format 1 or 2, one partition after another. It encodes the row keys
 * itself, so that it does not share a mistake with the migration.
 */
final class LegacyStoreWriter implements AutoCloseable {
  private record Leaf(RecordHash hash, long keyCount, long recordBytes, Version maxVersion) {
    Leaf addLeaf(Leaf other) {
      return new Leaf(
          hash.add(other.hash),
          keyCount + other.keyCount,
          recordBytes + other.recordBytes,
          Version.max(maxVersion, other.maxVersion));
    }
  }

  private final int formatVersion;
  private final DBOptions options;
  private final WriteOptions writeOptions;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final RocksDB database;
  private final Map<Integer, Leaf> leaves = new TreeMap<>();
  private int partition;

  LegacyStoreWriter(Path directory, int formatVersion, int firstPartition)
      throws IOException, RocksDBException {
    this.formatVersion = formatVersion;
    partition = firstPartition;
    RocksFiles.loadLibrary(Files.createDirectories(directory));
    options = new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
    writeOptions = new WriteOptions().setDisableWAL(true);
    List<ColumnFamilyDescriptor> families =
        List.of("default", "METADATA", "RECORDS", "INDEXES", "QUEUE").stream()
            .map(name -> new ColumnFamilyDescriptor(name.getBytes(US_ASCII)))
            .toList();
    database = RocksDB.open(options, directory.toString(), families, handles);
    putRow(LegacyFamily.STATE, new byte[] {-1, -1}, new byte[] {(byte) formatVersion});
  }

  /** Stores a record above the inline size as a patch to {@code base}, unless that is null. */
  void putKey(Key key, KeyState state, byte[] base) throws RocksDBException {
    KeyMetadata metadata = state.metadata();
    long hash =
        formatVersion == 1 ? Hashing.xxh3_64().hashBytesToLong(key.getBytes()) : key.getHash();
    byte[] rowKey = beginKey().writeLong(hash).writeBytes(key.getBytes()).toByteArray();
    ByteWriter row = encodeMetadata(metadata);
    byte[] record = state.record();
    if (metadata.recordBytes() > 128) {
      putRow(LegacyFamily.RECORDS, rowKey, base == null ? record : base);
      if (base != null) {
        row.writeBytes(Patches.createPatch(base.length, Deltas.encodeDelta(base, record), record));
      }
    } else if (record != null) {
      row.writeBytes(record);
    }
    putCheckedRow(LegacyFamily.METADATA, rowKey, row);
    if (record == null) {
      ByteWriter indexKey = beginKey().writeByte(3).writeBytes(metadata.version().encodeSortable());
      putCheckedRow(
          LegacyFamily.INDEXES,
          indexKey.writeBytes(key.getBytes()).toByteArray(),
          encodeMetadata(metadata));
    } else if (metadata.expiryMillis() != Records.NO_EXPIRY) {
      ByteWriter indexKey =
          beginKey().writeByte(4).writeLong(metadata.expiryMillis() ^ Long.MIN_VALUE);
      putCheckedRow(
          LegacyFamily.INDEXES,
          indexKey.writeBytes(key.getBytes()).toByteArray(),
          new ByteWriter());
    }
    addToLeaf(Key.getLeaf(hash), metadata);
  }

  /** Changes only the hash tree, as a key does whose rows are gone. */
  void addToLeaf(int leaf, KeyMetadata metadata) {
    leaves.merge(
        leaf,
        new Leaf(
            metadata.hash(),
            metadata.isTombstone() ? 0 : 1,
            metadata.recordBytes(),
            metadata.version()),
        Leaf::addLeaf);
  }

  void putTableRow(Table table, byte[] key, byte[] value) throws RocksDBException {
    putCheckedRow(
        table == Table.QUEUE ? LegacyFamily.QUEUE : LegacyFamily.INDEXES,
        encodeTableKey(table, key),
        new ByteWriter().writeBytes(value));
  }

  /**
   * Writes the partition's state and its files, and continues with the next partition. A third of
   * the leaves each goes to the tree's checkpoint, to its log and to the state row.
   */
  void finishPartition(byte[] header, byte[] firstQueueKey) throws RocksDBException {
    var stateRow =
        new ByteWriter()
            .writeSizedBytes(encodeTableKey(Table.QUEUE, firstQueueKey))
            .writeSizedBytes(beginKey().writeByte(6).toByteArray())
            .writeNullableBytes(header)
            .writeVarint(0)
            .writeVarint(1);
    List<ByteWriter> treeRows = List.of(new ByteWriter(), new ByteWriter(), stateRow);
    leaves.forEach(
        (index, leaf) -> {
          ByteWriter row = treeRows.get(index % 3).writeVarint(index);
          leaf.hash.writeTo(row);
          leaf.maxVersion.writeTo(row.writeVarint(leaf.keyCount).writeVarint(leaf.recordBytes));
        });
    leaves.clear();
    putCheckedRow(LegacyFamily.STATE, beginKey().writeByte(1).toByteArray(), treeRows.get(0));
    putCheckedRow(
        LegacyFamily.STATE, beginKey().writeByte(2).writeInt(0).toByteArray(), treeRows.get(1));
    putCheckedRow(LegacyFamily.STATE, beginKey().writeByte(0).toByteArray(), stateRow);
    try (var flushOptions = new FlushOptions()) {
      database.flush(flushOptions, handles);
    }
    byte[] startKey = beginKey().toByteArray();
    partition++;
    database.compactRange(getHandle(LegacyFamily.RECORDS), startKey, beginKey().toByteArray());
  }

  @Override
  public void close() {
    handles.forEach(ColumnFamilyHandle::close);
    database.close();
    writeOptions.close();
    options.close();
  }

  private static ByteWriter encodeMetadata(KeyMetadata metadata) {
    var writer = new ByteWriter();
    metadata.writeTo(writer);
    return writer;
  }

  private byte[] encodeTableKey(Table table, byte[] key) {
    int section = 5 + Arrays.asList(Table.values()).indexOf(table);
    return beginKey().writeByte(section).writeBytes(key).toByteArray();
  }

  private ByteWriter beginKey() {
    return new ByteWriter().writeByte(partition >>> 8).writeByte(partition);
  }

  private void putCheckedRow(LegacyFamily family, byte[] rowKey, ByteWriter content)
      throws RocksDBException {
    putRow(family, rowKey, RowChecksums.appendChecksum(rowKey, content));
  }

  private void putRow(LegacyFamily family, byte[] rowKey, byte[] value) throws RocksDBException {
    database.put(getHandle(family), writeOptions, rowKey, value);
  }

  private ColumnFamilyHandle getHandle(LegacyFamily family) {
    return handles.get(Arrays.asList(LegacyFamily.values()).indexOf(family));
  }
}
