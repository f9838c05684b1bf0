import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import org.rocksdb.*;

/**
 * Measures the least native memory that RocksDB needs for values of 16 MB: one writer, no copy on
 * the heap, no redo log, a flush after each batch and one compaction at a time.
 *
 * <p>Arguments: directory, bytes per row, values per batch, number of batches, whether to use blobs.
 */
public class LargeValueSpike {
  private static final int VALUE_BYTES = 16_000_000;

  public static void main(String[] arguments) throws Exception {
    int rowBytes = Integer.parseInt(arguments[1]);
    int valueCount = Integer.parseInt(arguments[2]);
    int batchCount = Integer.parseInt(arguments[3]);
    RocksDB.loadLibrary();
    ByteBuffer value = ByteBuffer.allocateDirect(VALUE_BYTES);
    Random random = new Random(1);
    while (value.hasRemaining()) {
      value.putLong(random.nextLong());
    }
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(16)
            .setLevel0SlowdownWritesTrigger(1000)
            .setLevel0StopWritesTrigger(1000)
            .setEnableBlobFiles(Boolean.parseBoolean(arguments[4]))
            .setMinBlobSize(1 << 20)
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    try (RocksDB database = RocksDB.open(options, arguments[0])) {
      long idleMib = readMib("VmRSS");
      for (int index = 0; index < batchCount; index++) {
        try (WriteBatch batch = new WriteBatch(valueCount * VALUE_BYTES + 65536)) {
          for (int copy = 0; copy < valueCount; copy++) {
            long hash = random.nextLong();
            for (int offset = 0; offset < VALUE_BYTES; offset += rowBytes) {
              ByteBuffer key = ByteBuffer.allocateDirect(12).putLong(hash).putInt(offset).flip();
              batch.put(key, value.clear().slice(offset, rowBytes));
            }
          }
          database.write(new WriteOptions().setDisableWAL(true), batch);
        }
        database.flush(new FlushOptions().setWaitForFlush(true));
      }
      while (database.getLongProperty("rocksdb.compaction-pending") > 0
          || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
        Thread.sleep(50);
      }
      System.out.println(readMib("VmHWM") - idleMib + " MiB above the idle process");
    }
  }

  private static long readMib(String field) throws Exception {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(field))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum()
        >> 10;
  }
}
