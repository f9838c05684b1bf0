import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.*;
import org.rocksdb.*;

/** Compares the CPU time of Get and MultiGet on 12 sorted runs in the page cache. */
public class MultiGetSpike {
  private static final int KEY_COUNT = 120_000;

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    var table =
        new BlockBasedTableConfig()
            .setBlockCache(new HyperClockCache(16 << 20, 0, -1, false))
            .setFormatVersion(7)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setMetadataBlockSize(32 << 10)
            .setFilterPolicy(new BloomFilter(10))
            .setPartitionFilters(Boolean.parseBoolean(arguments[1]));
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setDisableAutoCompactions(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(table);
    var random = new Random(1);
    try (RocksDB database = RocksDB.open(options, arguments[0])) {
      var writeOptions = new WriteOptions().setDisableWAL(true);
      for (int index = 0; index < KEY_COUNT; index++) {
        byte[] value = new byte[500];
        random.nextBytes(value);
        Arrays.fill(value, 0, 200, (byte) 0);
        database.put(writeOptions, createKey(index), value);
        if (index >= KEY_COUNT / 2 && (index + 1) % (KEY_COUNT / 24) == 0) {
          database.flush(new FlushOptions().setWaitForFlush(true));
        }
      }
      var readOptions = new ReadOptions();
      for (int round = 0; round < 3; round++) {
        for (int batchSize : new int[] {1, 2, 8, 64, 512}) {
          long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          for (int count = 0; count < 20_480; count += batchSize) {
            List<byte[]> keys = new ArrayList<>();
            while (keys.size() < batchSize) {
              keys.add(createKey(random.nextInt(KEY_COUNT)));
            }
            if (batchSize == 1) {
              database.get(readOptions, keys.getFirst());
            } else {
              database.multiGetAsList(readOptions, keys);
            }
          }
          long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
          System.out.printf("batchSize=%d: %.1f us; ", batchSize, nanos / 20_480e3);
        }
        System.out.println();
      }
    }
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(28).putLong(index * 0x9E3779B97F4A7C15L).putInt(index).array();
  }
}
