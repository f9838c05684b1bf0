package io.headwater.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.keyspace.Topology;
import io.headwater.record.Slots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One connection of a {@link WarmUp}: pipelines of common commands on keys that its node leads. */
final class WarmUpClient {
  private static final int KEY_COUNT = 8000;
  private static final int MAX_PIPELINE_LENGTH = 16;
  private static final int MAX_FIELD_COUNT = 200;
  private static final Duration PIPELINE_INTERVAL = Duration.ofMillis(2);

  /**
   * Each pipeline ends with an {@code ECHO} of this, so that the other replies need no parser.
   * {@code PING} would get an error while the node is loading.
   */
  private static final String END_MARKER = "end-of-pipeline";

  private static final byte[] LAST_REPLY = (END_MARKER + "\r\n").getBytes(US_ASCII);

  private final Socket socket;
  private final int index;
  private final SplittableRandom random = new SplittableRandom();
  private final StringBuilder requests = new StringBuilder();
  private final byte[] replies = new byte[64 << 10];

  /** Connects. A client with an odd {@code index} only reads, and every other of those in RESP3. */
  WarmUpClient(InetSocketAddress address, int index) throws IOException {
    this.index = index;
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
  }

  void sendRequests(Supplier<Topology> topologies, BooleanSupplier running) {
    addRequest("HELLO", index % 4 == 3 ? "3" : "2");
    addRequest("CLIENT", "SETNAME", "warm-up");
    addRequest("CLUSTER", "SLOTS");
    addRequest("CLUSTER", "SHARDS");
    addRequest("CLUSTER", "NODES");
    addRequest(index % 4 == 1 ? "READONLY" : "READWRITE");
    while (running.getAsBoolean()) {
      Topology topology = topologies.get();
      for (int count = random.nextInt(2 * MAX_PIPELINE_LENGTH); count >= 0; count--) {
        // The square makes some keys far busier than others.
        int keyId = (int) (Math.pow(random.nextDouble(), 2) * KEY_COUNT);
        String tag = "{" + keyId / 4 + "}" + keyId;
        if (!isLeader(topology, tag)) {
          continue;
        }
        if (index % 2 == 1 || topology.sink() || random.nextInt(8) == 0) {
          addRead(tag);
        } else {
          addWrite(keyId, tag);
        }
      }
      exchangePipeline();
      LockSupport.parkNanos(PIPELINE_INTERVAL.toNanos());
    }
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isLeader(Topology topology, String key) {
    List<Topology.Partition> partitions = topology.partitions();
    int partition =
        Slots.getPartition(Slots.computeSlot(key.getBytes(US_ASCII)), partitions.size());
    Topology.Node leader = partitions.get(partition).leader();
    return leader != null && leader.nodeId() == topology.localNode().nodeId();
  }

  private void addRead(String tag) {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> addRequest("HGETALL", "hash:" + tag);
      case 3 -> addRequest("HGET", "hash:" + tag, "field-1");
      case 4 -> addRequest("MGET", "document:" + tag, "temporary:" + tag);
      case 5 -> addRequest("ZRANGE", "sorted:" + tag, "0", "9");
      case 6 -> addRequest("GET", "temporary:" + tag);
      default -> addRequest("GET", "document:" + tag);
    }
  }

  private void addWrite(int keyId, String tag) {
    String number = Integer.toString(random.nextInt(1000));
    switch (random.nextInt(32)) {
      case 0, 1, 2, 3, 4, 5, 6 -> {
        List<String> arguments = new ArrayList<>(List.of("HSET", "hash:" + tag));
        for (int count = random.nextInt(8) == 0 ? 40 : random.nextInt(3); count >= 0; count--) {
          arguments.addAll(List.of("field-" + random.nextInt(64), number));
        }
        addRequest(arguments.toArray(String[]::new));
      }
      case 7, 8 -> addRequest("SET", "temporary:" + tag, createDocument(random.nextInt()));
      case 9, 10 -> addRequest("DEL", "temporary:" + tag);
      case 11 -> addRequest("SET", "counter:" + tag, number, "EX", "1");
      case 12 -> addRequest("INCR", "counter:" + tag);
      case 13 -> addRequest("ZADD", "sorted:" + tag, number, "member-" + random.nextInt(16));
      default -> addRequest("SET", "document:" + tag, createDocument(keyId));
    }
  }

  /** Returns JSON that differs in a few fields between calls with the same {@code documentId}. */
  private String createDocument(int documentId) {
    var constants = new SplittableRandom(documentId);
    int fieldCount = constants.nextInt(4, MAX_FIELD_COUNT);
    var document = new StringBuilder("{");
    for (int field = 0; field < fieldCount; field++) {
      int constant = constants.nextInt(1 << constants.nextInt(1, 31));
      int value = random.nextInt(fieldCount) < 2 ? random.nextInt(100_000) : constant;
      document.append("\"field-").append(field).append("\":").append(value).append(',');
    }
    return document.append("\"end\":true}").toString();
  }

  private void addRequest(String... arguments) {
    requests.append('*').append(arguments.length).append("\r\n");
    for (String argument : arguments) {
      requests.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
  }

  private void exchangePipeline() {
    addRequest("ECHO", END_MARKER);
    try {
      socket.getOutputStream().write(requests.toString().getBytes(US_ASCII));
      requests.setLength(0);
      // The array starts with the last bytes that were read.
      int tailLength = LAST_REPLY.length;
      Arrays.fill(replies, 0, tailLength, (byte) 0);
      while (!Arrays.equals(replies, 0, tailLength, LAST_REPLY, 0, tailLength)) {
        int length = socket.getInputStream().read(replies, tailLength, replies.length - tailLength);
        if (length < 0) {
          throw new IOException("the scratch node closed the connection");
        }
        System.arraycopy(replies, length, replies, 0, tailLength);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
