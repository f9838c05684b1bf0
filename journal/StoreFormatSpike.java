import io.headwater.delta.Deltas;
import io.headwater.delta.Patches;
import io.headwater.workload.GameData;
import io.headwater.workload.ValueFormat;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.*;

/** Throw-away measurements for journal/store-format-3.md. Usage: DIRECTORY EXPERIMENT VARIANT. */
public final class StoreFormatSpike {
  static final GameData DATA = new GameData(1, ValueFormat.JSON);
  static final Statistics STATISTICS;
  static final WriteOptions WRITE;
  static final FlushOptions FLUSH;
  static String directory;

  static {
    RocksDB.loadLibrary();
    STATISTICS = new Statistics();
    WRITE = new WriteOptions().setDisableWAL(true);
    FLUSH = new FlushOptions().setAllowWriteStall(true);
  }

  public static void main(String[] arguments) throws Exception {
    directory = Files.createDirectories(Path.of(arguments[0])).toString();
    System.out.print(String.join(" ", Arrays.copyOfRange(arguments, 1, arguments.length)) + ": ");
    switch (arguments[1]) {
      case "patches" -> measurePatches(arguments[2], arguments[3].equals("uniform"));
      case "compaction" -> measureCompaction(arguments[2]);
      case "families" -> measureFamilies(Integer.parseInt(arguments[2]));
      case "index" -> measureIndex(arguments[2], Integer.parseInt(arguments[3]));
      case "migration" -> measureMigration(arguments[2]);
      default -> throw new IllegalArgumentException("unknown experiment=" + arguments[1]);
    }
    System.out.println();
    Runtime.getRuntime().halt(0);
  }

  static long mixBits(long value) {
    value = (value + 1) * 0x9E3779B97F4A7C15L;
    value = (value ^ value >>> 31) * 0xBF58476D1CE4E5B9L;
    return value ^ value >>> 29;
  }

  static byte[] encodeRowKey(int id) {
    byte[] key = DATA.buildProfileKey(id);
    long hash = mixBits(id);
    return ByteBuffer.allocate(10 + key.length).put((byte) (hash >>> 58)).putLong(hash).put((byte) key.length).put(key).array();
  }

  static byte[] concatenate(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  static long getThreadMicros() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000;
  }

  /** Returns the CPU time of RocksDB's flush and compaction threads. */
  static long getPoolMicros() throws Exception {
    long nanos = 0;
    try (var tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        try {
          if (Files.readString(task.resolve("comm")).startsWith("rocksdb:")) {
            nanos += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
          }
        } catch (java.io.IOException exception) {
          // The thread has ended.
        }
      }
    }
    return nanos / 1000;
  }

  static long getWrittenBytes() {
    return STATISTICS.getTickerCount(TickerType.FLUSH_WRITE_BYTES) + STATISTICS.getTickerCount(TickerType.COMPACT_WRITE_BYTES);
  }

  static Options createOptions(String settings) {
    var properties = new Properties();
    properties.put("level0_slowdown_writes_trigger", "1000");
    properties.put("level0_stop_writes_trigger", "1000");
    for (String setting : settings.split(" ")) {
      properties.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
    }
    var options = new Options(new DBOptions(), Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)));
    return options.setCreateIfMissing(true).setStatistics(STATISTICS).setInfoLogLevel(InfoLogLevel.ERROR_LEVEL).setAllowFAllocate(false)
        .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)).setBlockSize(4096).setBlockCache(new LRUCache(1 << 20)));
  }

  static void flushAndCompact(RocksDB database) throws Exception {
    database.flush(FLUSH);
    for (int idleCount = 0; idleCount < 3; Thread.sleep(1)) {
      idleCount = database.getLongProperty("rocksdb.num-running-compactions") == 0 && Env.getDefault().getThreadPoolQueueLen(Priority.LOW) == 0 ? idleCount + 1 : 0;
    }
  }

  /** One partition's key rows: 37,500 writes per checkpoint, by 12,000 sessions or uniform writers. */
  static void measurePatches(String layout, boolean uniform) throws Exception {
    int keyCount = 300_000, roundCount = 70, firstMeasuredRound = 30, writeCount = 37_500;
    Options options = createOptions("compression=kLZ4Compression compaction_style=kCompactionStyleUniversal level0_file_num_compaction_trigger=12 compaction_options_universal={size_ratio=20;min_merge_width=4;max_size_amplification_percent=100}");
    options.setMergeOperator(new StringAppendOperator(""));
    if (layout.equals("rows")) {
      options.useFixedLengthPrefixExtractor(9);
    }
    RocksDB database = RocksDB.open(options, directory);
    var random = new SplittableRandom(1);
    int[] versions = new int[keyCount], chainBytes = new int[keyCount], chainLengths = new int[keyCount];
    byte[][] storedPatches = new byte[keyCount][0];
    for (int id = 0; id < keyCount; id++) {
      database.put(WRITE, encodeRowKey(id), createMetadata(random));
    }
    flushAndCompact(database);
    int[] sessions = random.ints(12_000, 0, keyCount).toArray();
    long logBytes = 0, deltaBytes = 0, everyWriteBytes = 0, rebaseCount = 0, readCount = 0, micros = 0, startBytes = 0, startPool = 0, blockCount = 0, readMicros = 0, sampleCount = 0;
    for (int round = 0; round < roundCount; round++) {
      if (round == firstMeasuredRound) {
        logBytes = deltaBytes = everyWriteBytes = rebaseCount = readCount = micros = 0;
        startBytes = getWrittenBytes();
        startPool = getPoolMicros();
      }
      Map<Integer, List<byte[]>> changes = new TreeMap<>(Comparator.comparingLong(id -> mixBits(id) ^ Long.MIN_VALUE));
      Set<Integer> rebased = new HashSet<>();
      for (int write = 0; write < writeCount; write++) {
        int session = random.nextInt(sessions.length);
        if (random.nextInt(180) == 0) {
          sessions[session] = random.nextInt(keyCount);
        }
        int id = uniform ? random.nextInt(keyCount) : sessions[session];
        byte[] previous = DATA.buildProfile(id, versions[id]), next = DATA.buildProfile(id, ++versions[id]);
        byte[] delta = Deltas.encodeDelta(previous, next), patch = Patches.createPatch(previous.length, delta, next);
        deltaBytes += delta.length;
        boolean first = !changes.containsKey(id);
        List<byte[]> patches = changes.computeIfAbsent(id, _ -> new ArrayList<>());
        patches.add(patch);
        byte[] stored = storedPatches[id];
        storedPatches[id] = stored.length == 0 ? patch : Patches.composePatches(List.of(stored, patch));
        // A leader cannot know how a follower's checkpoints combine writes, so it counts each frame.
        chainBytes[id] += patch.length + 30;
        boolean composed = layout.equals("read") || layout.equals("logged");
        if ((composed ? storedPatches[id].length : chainBytes[id]) > (composed ? next.length / 4 : next.length / 2)) {
          rebaseCount++;
          rebased.add(id);
          patches.clear();
          storedPatches[id] = new byte[0];
          chainBytes[id] = 0;
          logBytes += layout.equals("read") ? 0 : next.length;
          everyWriteBytes += next.length;
        } else {
          logBytes += layout.equals("read") ? 0 : layout.equals("logged") && first ? storedPatches[id].length : patch.length;
          everyWriteBytes += storedPatches[id].length;
        }
      }
      long startMicros = getThreadMicros();
      try (var batch = new WriteBatch()) {
        for (var change : changes.entrySet()) {
          int id = change.getKey();
          byte[] rowKey = encodeRowKey(id);
          byte[] patch = change.getValue().isEmpty() ? new byte[0] : Patches.composePatches(change.getValue());
          switch (layout) {
            case "read", "logged" -> {
              if (layout.equals("read") && !rebased.contains(id)) {
                database.get(rowKey);
                readCount++;
              }
              batch.put(rowKey, concatenate(createMetadata(random), storedPatches[id]));
            }
            case "merge" -> {
              if (rebased.contains(id)) {
                batch.put(rowKey, concatenate(createMetadata(random), patch));
              } else {
                batch.merge(rowKey, concatenate(createMetadata(random), patch));
              }
            }
            default -> {
              for (; rebased.contains(id) && chainLengths[id] > 0; chainLengths[id]--) {
                batch.delete(concatenate(rowKey, new byte[] {(byte) chainLengths[id]}));
              }
              batch.put(rowKey, createMetadata(random));
              batch.put(concatenate(rowKey, new byte[] {(byte) ++chainLengths[id]}), patch);
            }
          }
        }
        database.write(WRITE, batch);
      }
      micros += getThreadMicros() - startMicros;
      flushAndCompact(database);
      if (round >= firstMeasuredRound) {
        long startBlocks = STATISTICS.getTickerCount(TickerType.BLOCK_CACHE_DATA_MISS);
        startMicros = getThreadMicros();
        try (var read = new ReadOptions().setFillCache(false).setPrefixSameAsStart(true)) {
          for (int sample = 0; sample < 2000; sample++, sampleCount++) {
            byte[] rowKey = encodeRowKey(uniform ? random.nextInt(keyCount) : sessions[random.nextInt(sessions.length)]);
            if (layout.equals("rows")) {
              try (RocksIterator rows = database.newIterator(read)) {
                for (rows.seek(rowKey); rows.isValid(); rows.next()) {
                  rows.value();
                }
              }
            } else {
              database.get(read, rowKey);
            }
          }
        }
        readMicros += getThreadMicros() - startMicros;
        blockCount += STATISTICS.getTickerCount(TickerType.BLOCK_CACHE_DATA_MISS) - startBlocks;
      }
    }
    double total = (double) (roundCount - firstMeasuredRound) * writeCount;
    System.out.printf("reads/write=%.2f tableB=%.0f extraLogB=%.0f deltaB=%.0f everyWriteLogB=%.0f rebases=%.3f checkpointUs=%.1f poolUs=%.1f blocks/read=%.2f readUs=%.1f MB=%d",
        readCount / total, (getWrittenBytes() - startBytes) / total, logBytes / total, deltaBytes / total, everyWriteBytes / total, rebaseCount / total, micros / total,
        (getPoolMicros() - startPool) / total, (double) blockCount / sampleCount, (double) readMicros / sampleCount, database.getLongProperty("rocksdb.live-sst-files-size") >> 20);
  }

  static byte[] createMetadata(SplittableRandom random) {
    return ByteBuffer.allocate(36).putLong(3000).putInt(1).putInt(random.nextInt()).putLong(random.nextLong()).putLong(random.nextLong()).putInt(random.nextInt()).array();
  }

  /** One partition's records at 1/64 of 9 GB: a load in 1,400 flushes, and then 2,100 flushes of rewrites. */
  static void measureCompaction(String policy) throws Exception {
    String common = "compression=kNoCompression target_file_size_base=1048576 ";
    String universal = common + "compaction_style=kCompactionStyleUniversal level0_file_num_compaction_trigger=20 max_compaction_bytes=4194304 compaction_options_universal={size_ratio=50;min_merge_width=6;max_size_amplification_percent=40;";
    Options options = createOptions(switch (policy) {
      case "universal" -> universal + "}";
      case "incremental" -> universal + "incremental=true}";
      case "leveled" -> common + "level0_file_num_compaction_trigger=16 max_bytes_for_level_base=2097152 max_bytes_for_level_multiplier=8";
      case "leveled4" -> common + "level0_file_num_compaction_trigger=16 max_bytes_for_level_base=2097152 max_bytes_for_level_multiplier=4";
      default -> common + "disable_auto_compactions=true num_levels=32 level_compaction_dynamic_level_bytes=false";
    });
    var maxJobBytes = new AtomicLong();
    options.setListeners(List.of(new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED) {
      @Override
      public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
        maxJobBytes.accumulateAndGet(job.stats().totalInputBytes(), Math::max);
      }
    }));
    if (policy.equals("sliced")) {
      options.setSstPartitionerFactory(new SstPartitionerFixedPrefixFactory(1));
    }
    RocksDB database = RocksDB.open(options, directory);
    var random = new SplittableRandom(1);
    int flushKeys = 90, keyCount = 1400 * flushKeys;
    byte[] value = new byte[1100];
    double liveBytes = keyCount * (1100.0 + 30);
    long startBytes = 0, startMicros = 0, maxBytes = 0, maxFiles = 0, runSum = 0;
    for (int flush = 0; flush < 3500; flush++) {
      if (flush == 1400) {
        System.out.printf("loadWA=%.1f ", getWrittenBytes() / liveBytes);
        startBytes = getWrittenBytes();
        startMicros = STATISTICS.getTickerCount(TickerType.COMPACTION_CPU_TOTAL_TIME);
      }
      for (int index = 0; index < flushKeys; index++) {
        random.nextBytes(value);
        database.put(WRITE, encodeRowKey(flush < 1400 ? flush * flushKeys + index : random.nextInt(keyCount)), value);
      }
      flushAndCompact(database);
      if (policy.equals("sliced")) {
        compactSlices(database, maxJobBytes);
      }
      if (flush >= 1400) {
        ColumnFamilyMetaData family = database.getColumnFamilyMetaData();
        maxBytes = Math.max(maxBytes, family.size());
        maxFiles = Math.max(maxFiles, family.fileCount());
        runSum += family.levels().stream().mapToInt(level -> level.level() == 0 ? level.files().size() : Math.min(1, level.files().size())).sum();
      }
    }
    System.out.printf("WA=%.1f maxJob=%.3f maxSpace=%.2f runs=%.1f maxFiles=%d", (getWrittenBytes() - startBytes) / (1.5 * liveBytes), maxJobBytes.get() / liveBytes, maxBytes / liveBytes, runSum / 2100.0, maxFiles);
  }

  /** The tiered policy of the design. Each merge below level 0 is one job per slot group. */
  static void compactSlices(RocksDB database, AtomicLong maxJobBytes) throws Exception {
    List<LevelMetaData> levels = database.getColumnFamilyMetaData().levels();
    if (levels.getFirst().files().size() < 16) {
      return;
    }
    int topLevel = levels.stream().skip(1).filter(level -> level.size() > 0).mapToInt(LevelMetaData::level).min().orElse(32);
    compactFiles(database, levels.getFirst().files(), topLevel - 1, maxJobBytes);
    List<LevelMetaData> runs = database.getColumnFamilyMetaData().levels().stream().filter(level -> level.size() > 0).toList();
    long lastBytes = runs.getLast().size(), totalBytes = runs.stream().mapToLong(LevelMetaData::size).sum();
    int runCount = 1;
    if (totalBytes - lastBytes >= 0.4 * lastBytes) {
      runCount = runs.size();
    } else {
      while (runCount < runs.size() - 1 && runs.get(runCount).size() <= 2 * runs.getFirst().size()) {
        runCount++;
      }
      runCount = runCount >= 6 ? runCount : 0;
    }
    for (int group = 0; runCount > 1 && group < 64; group++) {
      int slotGroup = group;
      compactFiles(database, runs.stream().limit(runCount).flatMap(run -> run.files().stream()).filter(file -> file.smallestKey()[0] == slotGroup).toList(), runs.get(runCount - 1).level(), maxJobBytes);
    }
  }

  static void compactFiles(RocksDB database, List<SstFileMetaData> files, int level, AtomicLong maxJobBytes) throws Exception {
    maxJobBytes.accumulateAndGet(files.stream().mapToLong(SstFileMetaData::size).sum(), Math::max);
    database.compactFiles(new CompactionOptions().setCompression(CompressionType.NO_COMPRESSION), files.stream().map(SstFileMetaData::fileName).toList(), level, 0, null);
  }

  /** 128 databases receive the same rows, in the given number of families, and flush 24 times. */
  static void measureFamilies(int familyCount) throws Exception {
    int[] familyOfSection = familyCount == 5 ? new int[] {0, 1, 2, 3, 4} : familyCount == 3 ? new int[] {0, 1, 2, 0, 0} : new int[] {0, 0, 1, 0, 0};
    var options = new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true).setAtomicFlush(true).setStatistics(STATISTICS).setInfoLogLevel(InfoLogLevel.ERROR_LEVEL).setAllowFAllocate(false).setMaxBackgroundJobs(4);
    var table = new BlockBasedTableConfig().setBlockCache(new LRUCache(8 << 20)).setCacheIndexAndFilterBlocks(true);
    List<RocksDB> databases = new ArrayList<>();
    List<List<ColumnFamilyHandle>> handles = new ArrayList<>();
    long startPages = readResidentPages();
    for (int index = 0; index < 128; index++) {
      List<ColumnFamilyDescriptor> families = new ArrayList<>();
      for (int family = 0; family < familyCount; family++) {
        var familyOptions = new ColumnFamilyOptions().setTableFormatConfig(table).setArenaBlockSize(8 << 10).setCompressionType(CompressionType.LZ4_COMPRESSION);
        if (family == familyOfSection[1] || family == familyOfSection[2]) {
          familyOptions.setCompactionStyle(CompactionStyle.UNIVERSAL).setLevel0FileNumCompactionTrigger(12);
        }
        families.add(new ColumnFamilyDescriptor(family == 0 ? RocksDB.DEFAULT_COLUMN_FAMILY : new byte[] {(byte) ('a' + family)}, familyOptions));
      }
      handles.add(new ArrayList<>());
      databases.add(RocksDB.open(options, directory + "/" + index, families, handles.getLast()));
    }
    long idlePages = readResidentPages() - startPages, startMicros = getPoolMicros(), maxFiles = 0;
    var random = new SplittableRandom(1);
    int[] rowCounts = {1, 200, 20, 10, 60}, valueBytes = {2000, 200, 1500, 30, 400};
    for (int round = 0; round < 24; round++) {
      for (int index = 0; index < 128; index++) {
        for (int section = 0; section < 5; section++) {
          for (int row = 0; row < rowCounts[section]; row++) {
            byte[] value = new byte[valueBytes[section]];
            random.nextBytes(value);
            long position = section == 0 ? 0 : section >= 3 ? round * 100L + row : random.nextInt(5000);
            databases.get(index).put(handles.get(index).get(familyOfSection[section]), WRITE, ByteBuffer.allocate(9).put((byte) section).putLong(position).array(), value);
          }
        }
        databases.get(index).deleteRange(handles.get(index).get(familyOfSection[4]), WRITE, new byte[] {4}, ByteBuffer.allocate(9).put((byte) 4).putLong(round * 100L).array());
        databases.get(index).flush(FLUSH, handles.get(index));
      }
      maxFiles = Math.max(maxFiles, databases.stream().mapToLong(database -> database.getLiveFilesMetaData().size()).sum());
    }
    System.out.printf("idleKiB=%d poolUs/flush=%d maxFiles/db=%.1f KB/flush=%d", idlePages * 4 / 128, (getPoolMicros() - startMicros) / (24 * 128), maxFiles / 128.0, getWrittenBytes() / (24 * 128 * 1000));
  }

  static long readResidentPages() throws Exception {
    return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]);
  }

  /** 80 checkpoints of 37,500 writes to keyCount keys; the index keeps the last 38, or 20 minutes. */
  static void measureIndex(String layout, int keyCount) throws Exception {
    RocksDB database = RocksDB.open(createOptions("compression=kLZ4Compression max_bytes_for_level_base=4194304 target_file_size_base=2097152 level_compaction_dynamic_level_bytes=false"), directory);
    var random = new SplittableRandom(1);
    long[] stamps = new long[keyCount];
    long sequence = 0, micros = 0;
    for (int round = 0; round < 80; round++) {
      Map<Integer, Long> changes = new LinkedHashMap<>();
      for (int write = 0; write < 37_500; write++) {
        int id = random.nextInt(stamps.length);
        changes.remove(id);
        changes.put(id, ++sequence);
      }
      long startMicros = getThreadMicros();
      try (var batch = new WriteBatch()) {
        ByteBuffer[] chunks = new ByteBuffer[64];
        Arrays.setAll(chunks, _ -> ByteBuffer.allocate(32 << 10));
        for (var change : changes.entrySet()) {
          int id = change.getKey(), group = (int) (mixBits(id) >>> 58);
          byte[] key = DATA.buildProfileKey(mixBits(id) >>> 36);
          if (layout.equals("rows")) {
            if (stamps[id] > 0) {
              batch.delete(encodeIndexKey(group, stamps[id]));
            }
            batch.put(encodeIndexKey(group, stamps[id] = change.getValue()), key);
          } else {
            chunks[group].putShort((short) (sequence - change.getValue())).put((byte) key.length).put(key);
          }
        }
        for (int group = 0; !layout.equals("rows") && group < 64; group++) {
          if (layout.equals("appended")) {
            batch.put(encodeIndexKey(1, round * 64L + group), Arrays.copyOf(chunks[group].array(), chunks[group].position()));
            continue;
          }
          batch.put(encodeIndexKey(group, sequence), Arrays.copyOf(chunks[group].array(), chunks[group].position()));
          batch.delete(encodeIndexKey(group, sequence - 38 * 37_500));
        }
        if (layout.equals("appended") && round >= 38 && round % 8 == 0) {
          batch.deleteRange(encodeIndexKey(1, 0), encodeIndexKey(1, (round - 38) * 64L));
        }
        batch.put(new byte[] {-1}, new byte[100]);
        database.write(WRITE, batch);
      }
      micros += getThreadMicros() - startMicros;
      flushAndCompact(database);
    }
    System.out.printf("checkpointUs=%.2f poolUs=%.2f tableB=%.1f MB=%.1f", (double) micros / sequence, (double) getPoolMicros() / sequence, (double) getWrittenBytes() / sequence, database.getLongProperty("rocksdb.live-sst-files-size") / 1e6);
  }

  static byte[] encodeIndexKey(int group, long sequence) {
    return ByteBuffer.allocate(17).put((byte) group).putLong(1).putLong(sequence).array();
  }

  /** Copies 200,000 profiles under new row keys, and verifies each one's hash. */
  static void measureMigration(String method) throws Exception {
    int keyCount = 200_000;
    Options options = createOptions("compression=kLZ4Compression bottommost_compression=kZSTD bottommost_compression_opts={enabled=true;level=1} compaction_style=kCompactionStyleUniversal write_buffer_size=8388608 level0_file_num_compaction_trigger=20")
        .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(8192).setFilterPolicy(new BloomFilter(10)));
    RocksDB source = RocksDB.open(options, directory + "/old"), target = RocksDB.open(options, directory + "/new");
    long rawBytes = 0, checksum = 0;
    for (int id = 0; id < keyCount; id++) {
      source.put(WRITE, concatenate(new byte[2], encodeRowKey(id)), DATA.buildProfile(id, 0));
    }
    source.compactRange();
    long startMicros = getThreadMicros() + getPoolMicros();
    try (RocksIterator rows = source.newIterator(new ReadOptions().setFillCache(false)); var writer = new SstFileWriter(new EnvOptions(), options)) {
      writer.open(directory + "/copy.sst");
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        byte[] key = rows.key(), value = rows.value();
        rawBytes += value.length;
        checksum += com.dynatrace.hash4j.hashing.Hashing.xxh3_128().hashBytesTo128Bits(value).getAsLong();
        if (method.equals("ingest")) {
          writer.put(Arrays.copyOfRange(key, 2, key.length), value);
        } else {
          target.put(WRITE, Arrays.copyOfRange(key, 2, key.length), value);
        }
      }
      if (method.equals("ingest")) {
        writer.finish();
        target.ingestExternalFile(List.of(directory + "/copy.sst"), new IngestExternalFileOptions().setMoveFiles(true));
      }
    }
    flushAndCompact(target);
    long micros = getThreadMicros() + getPoolMicros() - startMicros;
    System.out.printf("us/key=%.1f rawMB/cpuS=%.0f raw=%dMB old=%dMB new=%dMB checksum=%x", (double) micros / keyCount, (double) rawBytes / micros, rawBytes >> 20, source.getLongProperty("rocksdb.live-sst-files-size") >> 20, target.getLongProperty("rocksdb.live-sst-files-size") >> 20, checksum);
  }
}
