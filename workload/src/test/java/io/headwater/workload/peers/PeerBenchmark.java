package io.headwater.workload.peers;

import io.headwater.workload.GameData;
import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol.Command;

/**
 * Measures a store's CPU per request under closed-loop clients. scripts/compare-peers passes the
 * name of the store, the port of its primary and the ids of its processes.
 */
public final class PeerBenchmark {
  static final String HOST = "127.0.0.1";

  private static final int CONNECTION_COUNT = 64;
  private static final Duration WARM_UP = Duration.ofSeconds(12);
  private static final Duration MEASUREMENT = Duration.ofSeconds(6);
  private static final WorkloadConfig WORKLOAD =
      new WorkloadConfig(1, 25_000, WorkloadConfig.Writers.SESSIONS, ValueFormat.JSON);

  /** The last value written, by player. Each player belongs to one {@link Session}. */
  private static final byte[][] PROFILES = new byte[WORKLOAD.playerCount()][];

  private record Session(int streamIndex, GameWorkload workload, StoreClient client) {
    void preloadKeys() {
      for (int id = streamIndex; id < WORKLOAD.getInitialMatchCount(); id += CONNECTION_COUNT) {
        var match = new Write(WriteType.SET_MATCH, id, 0);
        sendWrites(
            id < WORKLOAD.playerCount()
                ? List.of(
                    match,
                    new Write(WriteType.SET_PROFILE, id, 0),
                    new Write(WriteType.HSET_INVENTORY, id, 0))
                : List.of(match));
      }
    }

    void writeKeys(int depth) {
      sendWrites(Stream.generate(workload::nextWrite).limit(depth).toList());
    }

    void readKeys(int depth) {
      int[] players = IntStream.generate(workload::sampleReader).limit(depth).toArray();
      List<byte[]> values =
          client.readValues(
              Arrays.stream(players).mapToObj(workload.getData()::buildProfileKey).toList());
      for (int index = 0; index < depth; index++) {
        if (!Arrays.equals(values.get(index), PROFILES[players[index]])) {
          throw new AssertionError("wrong profile of player=" + players[index]);
        }
      }
    }

    private void sendWrites(List<Write> writes) {
      client.sendWrites(workload, writes);
      for (Write write : writes) {
        if (write.type() == WriteType.SET_PROFILE) {
          PROFILES[(int) write.id()] = workload.buildValue(write);
        }
      }
    }
  }

  private record Phase(
      String name, int connectionCount, int depth, ObjIntConsumer<Session> pipeline) {
    /** Returns the number of completed requests. */
    long runLoad(List<Session> sessions, Duration duration) {
      long endNanos = System.nanoTime() + duration.toNanos();
      var requestCount = new LongAdder();
      runSessions(
          sessions.subList(0, connectionCount),
          session -> {
            while (System.nanoTime() - endNanos < 0) {
              pipeline.accept(session, depth);
              requestCount.add(depth);
            }
          });
      return requestCount.sum();
    }
  }

  private PeerBenchmark() {}

  public static void main(String[] arguments) {
    String store = arguments[0];
    int port = Integer.parseInt(arguments[1]);
    List<ProcessHandle> processes =
        Arrays.stream(arguments)
            .skip(2)
            .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
            .toList();
    List<Session> sessions =
        IntStream.range(0, CONNECTION_COUNT)
            .mapToObj(
                index ->
                    new Session(
                        index,
                        new GameWorkload(
                            WORKLOAD, index, CONNECTION_COUNT, GameData.KeyMapper.IDENTITY),
                        openClient(store, port)))
            .toList();
    try {
      runSessions(sessions, Session::preloadKeys);
      for (Phase phase :
          List.of(
              new Phase("write", CONNECTION_COUNT, 16, Session::writeKeys),
              new Phase("write", CONNECTION_COUNT, 1, Session::writeKeys),
              new Phase("read", 16, 32, Session::readKeys),
              new Phase("read", CONNECTION_COUNT, 1, Session::readKeys))) {
        phase.runLoad(sessions, WARM_UP);
        long startCpuNanos = sumCpuNanos(processes);
        long startNanos = System.nanoTime();
        long requestCount = phase.runLoad(sessions, MEASUREMENT);
        System.out.printf(
            "%-9s %-5s %2d x %-2d %,9.0f requests/s %8.1f CPU microseconds each%n",
            store,
            phase.name,
            phase.connectionCount,
            phase.depth,
            requestCount * 1e9 / (System.nanoTime() - startNanos),
            (sumCpuNanos(processes) - startCpuNanos) / 1e3 / requestCount);
      }
    } finally {
      sessions.forEach(session -> session.client.close());
    }
  }

  private static StoreClient openClient(String store, int port) {
    return switch (store) {
      case "headwater" -> new RespStoreClient(port);
      case "valkey" ->
          new RespStoreClient(port, new CommandArguments(Command.WAITAOF).add(1).add(1).add(0));
      case "kvrocks" -> new RespStoreClient(port, new CommandArguments(Command.WAIT).add(1).add(0));
      case "etcd" -> new EtcdStoreClient(port);
      default -> throw new IllegalArgumentException("unknown store=" + store);
    };
  }

  private static void runSessions(List<Session> sessions, Consumer<Session> action) {
    try (var threads = Executors.newFixedThreadPool(sessions.size())) {
      CompletableFuture.allOf(
              sessions.stream()
                  .map(session -> CompletableFuture.runAsync(() -> action.accept(session), threads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  private static long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
