package io.headwater.node;

import io.headwater.admin.AdminServer;
import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.config.NodeConfig;
import io.headwater.storage.NodeStore;
import io.headwater.storage.migration.MigrationHost;
import io.headwater.storage.migration.MigrationProgress;
import io.headwater.storage.rocks.RocksEngineProvider;
import io.headwater.transport.ClusterVersionRange;
import org.jspecify.annotations.Nullable;

/** Opens a node's store, and reports its migration on the admin port. */
record StoreOpener(NodeConfig config, DataDirectory directory, AdminServer adminServer)
    implements MigrationHost {
  NodeStore openStore() {
    NodeConfig.Cluster cluster = config.cluster();
    return RocksEngineProvider.openStore(
        new RocksEngineProvider.Config(
            directory.getStoreDirectory(),
            config.computeStorageBytes(),
            config.node().cores(),
            Math.ceilDiv(
                cluster.partitionCount() * cluster.replicationFactor(), cluster.nodes().size()),
            cluster.replicationFactor() > 1),
        this);
  }

  @Override
  public int getMetadataGroupId() {
    return StoredMetadata.STORE_ID;
  }

  /** The configured default depends on the list of nodes, which may have grown since creation. */
  @Override
  public boolean isReplicated(byte @Nullable [] metadataHeader) {
    StoredMetadata stored = StoredMetadata.decodeHeader(metadataHeader, config.cluster().site());
    if (stored != null) {
      // A build that must not run here stops before it opens any partition.
      ClusterVersionRange.SUPPORTED.requireVersion(stored.document().clusterVersion());
    }
    int replicationFactor =
        stored == null
            ? config.cluster().replicationFactor()
            : stored.document().layout().getReplicationFactor();
    return replicationFactor > 1;
  }

  @Override
  public long getMinFreeBytes() {
    return config.storage().minFreeBytes();
  }

  @Override
  public void onMigrationStarted(MigrationProgress progress) {
    adminServer.serveMigration(progress::formatProgress);
  }

  @Override
  public void excludeEarlierReleases() {
    directory.upgradeIdentity();
  }

  @Override
  public boolean areEarlierReleasesExcluded() {
    return directory.hasCurrentIdentity();
  }
}
