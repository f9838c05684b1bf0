package io.headwater.storage.rocks;

import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;

/** One partition on two nodes, for tests of its transfer. */
abstract class StorePairFixture {
  @TempDir Path sourceDirectory;
  @TempDir Path targetDirectory;

  private NodeStore sourceNode;
  NodeStore targetNode;
  PartitionStore source;
  PartitionStore target;

  /** The source has no compactions, which would replace its files at any time. */
  @BeforeEach
  void openStores() {
    sourceNode =
        new EngineNodeStore(
            new RocksEngineProvider(
                TestStores.createConfig(sourceDirectory, false),
                new RocksOptions.Adjuster() {
                  @Override
                  public int getMaxJobCount(int coreCount) {
                    return 0;
                  }

                  @Override
                  public void adjustFamily(
                      Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
                    options.setDisableAutoCompactions(true);
                  }
                }));
    targetNode = new EngineNodeStore(TestStores.openEngines(targetDirectory));
    source = sourceNode.openPartition(0);
    target = targetNode.openPartition(0);
  }

  @AfterEach
  void closeStores() {
    sourceNode.close();
    targetNode.close();
  }

  void restartStores() {
    closeStores();
    openStores();
  }

  void importChunks(List<byte[]> chunks) {
    chunks.forEach(chunk -> target.importChunk(chunk).join());
  }
}
