package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.pubsub.RedisPubSubAdapter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Client commands that involve several nodes or sites. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class SiteCommandsTest {
  private static final String SINK = "site-b";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void listsFlushesAndPublishesAcrossNodes() throws Exception {
    deployment.start(2, 3, "--set", "clients.forward_writes=true");
    checkKeysAndFlush();
    checkMessages();
    checkBlockingPopAtSink();
  }

  private void checkBlockingPopAtSink() throws IOException {
    var popped =
        deployment.getClient(SINK).sendCommand("BLMOVE", "{q}in", "{q}out", "LEFT", "LEFT", "0");
    TestDeployment.awaitCondition().during(Duration.ofMillis(500)).until(() -> !popped.isDone());
    SiteClient source = deployment.getClient(SOURCE);
    source.sendCommand("RPUSH", "{q}in", "job").join();

    assertThat(popped.join().getText()).isEqualTo("job");
    assertThat(source.sendCommand("LLEN", "{q}out").join().getLong()).isEqualTo(1);
  }

  private void checkKeysAndFlush() throws IOException {
    SiteClient source = deployment.getClient(SOURCE);
    var data = new ExpectedData(source);
    List<String> keys = new ArrayList<>(createKeys("key", 2000));
    keys.addAll(createKeys("{one-partition}", 3000));
    data.writeKeys(keys, 30);
    deployment.assertConvergence(data);

    Set<String> listedKeys = new HashSet<>();
    for (InetSocketAddress node : source.getNodes()) {
      source
          .sendToNode(node, "KEYS", "*")
          .join()
          .getList()
          .forEach(key -> listedKeys.add(SiteClient.decodeValue(key)));
      assertThat(keys).contains(source.sendToNode(node, "RANDOMKEY").join().getText());
    }
    assertThat(listedKeys).isEqualTo(Set.copyOf(keys));

    assertThat(source.sendToNode(source.getNodes().getLast(), "FLUSHALL").join().getText())
        .isEqualTo("OK");
    assertThat(source.readAllData()).isEmpty();
    deployment.assertConvergence(new ExpectedData(source));
  }

  /** A message reaches all nodes of its publisher's site, also from a forwarded script. */
  private void checkMessages() throws Exception {
    var lettuce = deployment.registerResource(RedisClient.create());
    List<BlockingQueue<String>> sourceQueues = subscribeAtAllNodes(lettuce, SOURCE);
    List<BlockingQueue<String>> sinkQueues = subscribeAtAllNodes(lettuce, SINK);
    String script = "redis.call('publish', 'news', ARGV[1]) return redis.call('incr', KEYS[1])";
    assertThat(
            deployment
                .getClient(SINK)
                .sendCommand("EVAL", script, "1", "counter", SINK)
                .join()
                .getLong())
        .isEqualTo(1);
    deployment.getClient(SOURCE).sendCommand("PUBLISH", "news", SOURCE).join();

    for (int index = 0; index < sourceQueues.size(); index++) {
      assertThat(sourceQueues.get(index).poll(30, TimeUnit.SECONDS)).isEqualTo(SOURCE);
      assertThat(sinkQueues.get(index).poll(30, TimeUnit.SECONDS)).isEqualTo(SINK);
    }
  }

  private List<BlockingQueue<String>> subscribeAtAllNodes(RedisClient lettuce, String site)
      throws IOException {
    List<BlockingQueue<String>> queues = new ArrayList<>();
    for (InetSocketAddress node : deployment.getClient(site).getNodes()) {
      BlockingQueue<String> messages = new LinkedBlockingQueue<>();
      var connection = lettuce.connectPubSub(RedisURI.create(node.getHostString(), node.getPort()));
      connection.addListener(
          new RedisPubSubAdapter<>() {
            @Override
            public void message(String channel, String message) {
              messages.add(message);
            }
          });
      connection.sync().subscribe("news");
      queues.add(messages);
    }
    return queues;
  }
}
