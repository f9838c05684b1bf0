package io.headwater.bench.load;

import static io.headwater.workload.FillerData.GROUP_KEY_COUNT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.bench.recording.ErrorLog;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.workload.FillerData;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes, changes and compares the keys of {@link FillerData}. Methods block, and one thread calls
 * them.
 */
public final class FillerKeys implements AutoCloseable {
  private static final byte[] MSET = "MSET".getBytes(US_ASCII);
  private static final byte[] MGET = "MGET".getBytes(US_ASCII);
  private static final int GROUP_CONCURRENCY = 64;
  private static final int DIFFERENCE_CONCURRENCY = 512;

  /** A node serves each connection on one thread. */
  private static final int CLIENTS_PER_SITE = 4;

  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);
  private static final int SLOT_GROUP_COUNT = 64;
  private static final Comparator<Integer> STORED_SLOT_ORDER =
      Comparator.<Integer>comparingInt(slot -> slot % SLOT_GROUP_COUNT)
          .thenComparingInt(slot -> slot);

  /** The differences repeat in this order. */
  private static final List<Difference> DIFFERENCE_CYCLE =
      List.of(
          Difference.CHANGE,
          Difference.CHANGE,
          Difference.CHANGE,
          Difference.CHANGE,
          Difference.CREATE,
          Difference.DELETE);

  private enum Difference {
    NONE,
    CHANGE,
    CREATE,
    DELETE
  }

  private final FillerData data;
  private final long keyCount;
  private final List<SiteAddresses> sites;
  private final IoEventLoop eventLoop = ClusterClient.createEventLoop("filler");
  private final List<ClusterClient> clients = new ArrayList<>();
  private long differenceCount;

  /** {@code sites} starts with the source. */
  public FillerKeys(long seed, long keyCount, List<SiteAddresses> sites) {
    this.keyCount = keyCount;
    this.sites = sites;
    data = new FillerData(seed);
    for (SiteAddresses site : sites) {
      ClientOptions options = site.clientOptions().withTimeouts(REPLY_TIMEOUT, REPLY_TIMEOUT);
      for (int index = 0; index < CLIENTS_PER_SITE; index++) {
        clients.add(new ClusterClient(site.clientAddresses(), options, eventLoop));
      }
    }
  }

  public long getKeyCount() {
    return keyCount;
  }

  /** Writes one of {@code partCount} disjoint parts of the keys. */
  public void preloadKeys(int partIndex, int partCount) throws IOException, InterruptedException {
    runScan(
        listGroups(partIndex, partCount, keyCount),
        GROUP_CONCURRENCY,
        () -> {},
        (scan, group, onCompletion) -> {
          List<byte[]> command = new ArrayList<>(List.of(MSET));
          for (long index : listIndexes(group, keyCount)) {
            command.add(data.buildKey(index));
            command.add(data.buildValue(index, 0));
          }
          scan.sendUntilSuccess(
              selectClient(KeyHistory.SOURCE_INDEX, group),
              command.toArray(byte[][]::new),
              _ -> onCompletion.run());
        });
  }

  /**
   * Makes {@code count} single-key writes, at most one per key: four of six change a key, one
   * creates one, and one deletes one. They are spread evenly over the keys.
   */
  public void writeDifferences(long count) throws IOException, InterruptedException {
    differenceCount = count;
    runScan(
        LongStream.range(0, count),
        DIFFERENCE_CONCURRENCY,
        () -> {},
        (scan, number, onCompletion) -> {
          long index =
              selectDifference(number) == Difference.CREATE
                  ? keyCount + number / DIFFERENCE_CYCLE.size()
                  : number * (keyCount / count);
          byte[] key = data.buildKey(index);
          byte[] value = buildExpectedValue(index);
          scan.sendUntilSuccess(
              selectClient(KeyHistory.SOURCE_INDEX, number),
              value == null
                  ? new byte[][] {KeyKind.DEL, key}
                  : new byte[][] {KeyKind.SET, key, value},
              _ -> onCompletion.run());
        });
  }

  /**
   * Reads one of {@code partCount} parts of the keys at every site, records each wrong value in
   * {@code mismatches}, and returns how many of those keys should exist.
   */
  public long compareKeys(
      int partIndex, int partCount, ErrorLog mismatches, LongConsumer onProgress)
      throws IOException, InterruptedException {
    // A creation is the last but one difference of its cycle.
    long endIndex = keyCount + (differenceCount + 1) / DIFFERENCE_CYCLE.size();
    var presentCount = new LongAdder();
    runScan(
        sortBySlot(listGroups(partIndex, partCount, endIndex)),
        GROUP_CONCURRENCY,
        () -> onProgress.accept(presentCount.sum()),
        (scan, group, onCompletion) -> {
          List<byte[]> arguments = new ArrayList<>(List.of(MGET));
          List<byte @Nullable []> expectedValues = new ArrayList<>();
          for (long index : listIndexes(group, endIndex)) {
            arguments.add(data.buildKey(index));
            expectedValues.add(buildExpectedValue(index));
          }
          presentCount.add(expectedValues.stream().filter(Objects::nonNull).count());
          byte[][] command = arguments.toArray(byte[][]::new);
          int[] remainingSiteCount = {sites.size()};
          for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
            String site = sites.get(siteIndex).name();
            scan.sendUntilSuccess(
                selectClient(siteIndex, group),
                command,
                reply -> {
                  compareValues(site, command, expectedValues, reply.getList(), mismatches);
                  if (--remainingSiteCount[0] == 0) {
                    onCompletion.run();
                  }
                });
          }
        });
    return presentCount.sum();
  }

  @Override
  public void close() {
    clients.forEach(ClusterClient::close);
    var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static void compareValues(
      String site,
      byte[][] command,
      List<byte @Nullable []> expectedValues,
      List<?> values,
      ErrorLog mismatches) {
    for (int index = 0; index < expectedValues.size(); index++) {
      if (index >= values.size()
          || !Objects.deepEquals(expectedValues.get(index), values.get(index))) {
        mismatches.recordError(
            "%s: %s does not have its expected value"
                .formatted(site, new String(command[1 + index], US_ASCII)));
      }
    }
  }

  /** Returns null for a deleted key. */
  private byte @Nullable [] buildExpectedValue(long index) {
    long stride = keyCount / Math.max(1, differenceCount);
    return switch (index % stride == 0 ? selectDifference(index / stride) : Difference.NONE) {
      case NONE, CREATE -> data.buildValue(index, 0);
      case CHANGE -> data.buildValue(index, 1);
      case DELETE -> null;
    };
  }

  private Difference selectDifference(long number) {
    return number < differenceCount
        ? DIFFERENCE_CYCLE.get((int) (number % DIFFERENCE_CYCLE.size()))
        : Difference.NONE;
  }

  /** Orders {@code groups} as a node stores their keys, so that it reads each block once. */
  private LongStream sortBySlot(LongStream groups) {
    return groups
        .boxed()
        .collect(
            Collectors.groupingBy(
                group -> ClusterClient.computeSlot(data.buildKey(group * GROUP_KEY_COUNT)),
                () -> new TreeMap<>(STORED_SLOT_ORDER),
                Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .mapToLong(Long::longValue);
  }

  private static LongStream listGroups(int partIndex, int partCount, long endIndex) {
    long groupCount = Math.ceilDiv(endIndex, GROUP_KEY_COUNT);
    return LongStream.range(
        groupCount * partIndex / partCount, groupCount * (partIndex + 1) / partCount);
  }

  private static long[] listIndexes(long group, long endIndex) {
    long start = group * GROUP_KEY_COUNT;
    return LongStream.range(start, Math.min(start + GROUP_KEY_COUNT, endIndex)).toArray();
  }

  private ClusterClient selectClient(int siteIndex, long requestNumber) {
    return clients.get(siteIndex * CLIENTS_PER_SITE + (int) (requestNumber % CLIENTS_PER_SITE));
  }

  private void runScan(
      LongStream indexes, int concurrency, Runnable onProgress, KeyScan.Visitor visitor)
      throws IOException, InterruptedException {
    var scan = new KeyScan(eventLoop, indexes, visitor);
    KeyScan.awaitScans(
        List.of(
            CompletableFuture.completedFuture(concurrency)
                .thenComposeAsync(scan::startScan, eventLoop)),
        onProgress);
  }
}
