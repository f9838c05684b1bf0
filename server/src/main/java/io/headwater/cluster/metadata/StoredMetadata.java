package io.headwater.cluster.metadata;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node restarts from. It is the header of a store of its own: a version byte and this record
 * as JSON. The metadata group's state would not do, because an empty replica replays old documents.
 *
 * @param document at least as new as a linearizable read that this node made
 * @param partitions those of which this node may have data
 */
public record StoredMetadata(int nodeId, SiteMetadata document, List<Integer> partitions) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredMetadata.class);
  public static final int STORE_ID = SiteLayout.METADATA_GROUP_ID + 1;
  private static final int FORMAT_VERSION = 2;

  /** Returns null for a node that has not yet joined its site, or has lost its store. */
  public static @Nullable StoredMetadata loadFrom(NodeStore store, String siteName) {
    PartitionStore partition = store.openPartition(STORE_ID);
    if (partition.getHeader() == null) {
      // A read error at an earlier start may have set its files aside.
      partition.reopenFiles();
    }
    return decodeHeader(partition.getHeader(), siteName);
  }

  /** Like {@link #loadFrom}, for the header of {@link #STORE_ID}. */
  public static @Nullable StoredMetadata decodeHeader(byte @Nullable [] header, String siteName) {
    if (header == null) {
      return null;
    }
    var reader = new ByteReader(header);
    if (reader.readFormatVersion("stored metadata", 1, FORMAT_VERSION) == FORMAT_VERSION) {
      return Json.decodeValue(reader.readSizedBytes(), StoredMetadata.class);
    }
    var stored = Json.decodeValue(reader.readSizedBytes(), MetadataMigration.StoredDocument.class);
    return new StoredMetadata(
        stored.nodeId(),
        MetadataMigration.migrateDocument(stored.document(), siteName),
        stored.partitions());
  }

  /**
   * Rewrites this store and the metadata group's from memory if their files are damaged. Call it on
   * the scheduler that writes them.
   */
  public static void repairStores(NodeStore store) {
    for (int storeId : List.of(SiteLayout.METADATA_GROUP_ID, STORE_ID)) {
      PartitionStore partition = store.openPartition(storeId);
      String damage = partition.getDamage();
      if (damage != null) {
        LOGGER.error("metadata store {} is damaged and will be rewritten: {}", storeId, damage);
        partition.replaceWithHeader();
      }
    }
  }

  /** Writes this record, and runs {@code onDurable} on any thread once it survives a crash. */
  public void saveTo(NodeStore store, Runnable onDurable) {
    PartitionStore partition = store.openPartition(STORE_ID);
    partition
        .beginBatch()
        .commit(
            new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeSizedBytes(Json.encodeValue(this))
                .toByteArray());
    partition.flush(onDurable);
  }
}
