package io.headwater.cli.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** A client of one site. Strings hold one byte per character (ISO 8859-1). Thread-safe. */
public final class SiteClient implements AutoCloseable {
  private static final int PIPELINE_DEPTH = 500;

  private final List<InetSocketAddress> nodes;
  private final ClusterClient client;

  SiteClient(List<String> addresses) {
    nodes = addresses.stream().map(ClusterClient::parseAddress).toList();
    Duration timeout = Duration.ofSeconds(30);
    client =
        new ClusterClient(
            nodes, ClientOptions.DEFAULT.withTimeouts(timeout, timeout).withReplicaReads(true));
  }

  public List<InetSocketAddress> getNodes() {
    return nodes;
  }

  /** Returns the node that last led the partition of {@code key}. */
  InetSocketAddress findLeader(String key) {
    client.refreshSlots().join();
    return client.selectLeader(key.getBytes(ISO_8859_1));
  }

  /** Sends {@code command} to its key's leader, and retries while it provably had no effect. */
  public CompletableFuture<Reply> sendCommand(String... command) {
    var result = new CompletableFuture<Reply>();
    client.sendToLeader(encodeCommand(command), result::complete);
    return result;
  }

  /** Sends {@code command} once, on a connection to {@code node} that allows follower reads. */
  public CompletableFuture<Reply> sendToNode(InetSocketAddress node, String... command) {
    var result = new CompletableFuture<Reply>();
    client.sendToNode(node, encodeCommand(command), result::complete);
    return result;
  }

  /** Returns the value of {@code key}, or null. Throws if the read fails. */
  public String readValue(String key) {
    return decodeValue(sendCommand("GET", key).join().getBytes());
  }

  /** Returns those of {@code keys} that exist, with their values. Throws if a read fails. */
  public Map<String, String> readValues(List<String> keys) {
    List<Reply> replies = sendPipelined(keys, key -> sendCommand("GET", key));
    Map<String, String> values = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (replies.get(i).getBytes() != null) {
        values.put(keys.get(i), decodeValue(replies.get(i).getBytes()));
      }
    }
    return values;
  }

  /** Returns all keys and values. The scan is repeated if a leader moved while it ran. */
  public Map<String, String> readAllData() {
    Map<String, String> data = new HashMap<>();
    TestDeployment.awaitCondition()
        .ignoreException(IllegalStateException.class)
        .untilAsserted(
            () -> {
              List<List<Long>> rangesBefore = new ArrayList<>();
              List<String> keys = new ArrayList<>();
              nodes.forEach(node -> rangesBefore.add(getLedSlots(node)));
              assertThat(rangesBefore.stream().flatMap(List::stream).distinct().count())
                  .as("slots with a leader")
                  .isEqualTo(16384);
              nodes.forEach(node -> keys.addAll(scanKeys(node)));
              assertThat(nodes.stream().map(this::getLedSlots).toList().equals(rangesBefore))
                  .as("leaders are unchanged after the scan")
                  .isTrue();
              data.putAll(readValues(keys));
            });
    return data;
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns the replies to one request per key, with a bounded number in flight. */
  static List<Reply> sendPipelined(
      List<String> keys, Function<String, CompletableFuture<Reply>> request) {
    List<Reply> replies = new ArrayList<>();
    for (List<String> batch :
        keys.stream().gather(Gatherers.windowFixed(PIPELINE_DEPTH)).toList()) {
      batch.stream().map(request).toList().forEach(future -> replies.add(future.join()));
    }
    return replies;
  }

  static String decodeValue(Object bytes) {
    return bytes == null ? null : new String((byte[]) bytes, ISO_8859_1);
  }

  /** Returns the slots that {@code node} itself claims to lead. */
  private List<Long> getLedSlots(InetSocketAddress node) {
    List<Long> slots = new ArrayList<>();
    for (Object element : sendToNode(node, "CLUSTER", "SLOTS").join().getList()) {
      List<?> range = (List<?>) element;
      if ((Long) ((List<?>) range.get(2)).get(1) == node.getPort()) {
        for (long slot = (Long) range.get(0); slot <= (Long) range.get(1); slot++) {
          slots.add(slot);
        }
      }
    }
    return slots;
  }

  List<String> scanKeys(InetSocketAddress node) {
    List<String> keys = new ArrayList<>();
    String cursor = "0";
    do {
      List<?> page = sendToNode(node, "SCAN", cursor, "COUNT", "1000").join().getList();
      cursor = decodeValue(page.get(0));
      ((List<?>) page.get(1)).forEach(key -> keys.add(decodeValue(key)));
    } while (!cursor.equals("0"));
    return keys;
  }

  private static byte[][] encodeCommand(String... command) {
    return Arrays.stream(command).map(text -> text.getBytes(ISO_8859_1)).toArray(byte[][]::new);
  }
}
