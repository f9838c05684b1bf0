package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A stock client writes synchronous keys across a cut and a promotion. */
class SynchronousWriteTest {
  private static final int PURCHASE_COUNT = 10;

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void acknowledgedPurchasesSurviveThePromotionOfTheSinkThatLacksThem() throws IOException {
    deployment.start(
        3,
        1,
        "--set=replication.synchronous_key_prefixes=[\"purchase:\"]",
        "--set=clients.forward_writes=true");
    RedisAdvancedClusterCommands<String, String> source = connectClient(SOURCE);
    RedisAdvancedClusterCommands<String, String> forwarding = connectClient("site-c");
    deployment.runLocal("link", "cut", "--site=site-b");
    for (int index = 0; index < PURCHASE_COUNT; index++) {
      String key = "purchase:" + index;
      var client = index % 2 == 0 ? source : forwarding;
      awaitCondition().ignoreExceptions().until(() -> client.set(key, "paid").equals("OK"));
    }

    deployment.runLocal("link", "cut", "--site=" + SOURCE);
    deployment.awaitSinkState("site-c", "disconnected");
    assertThatThrownBy(() -> source.set("purchase:0", "refunded"))
        .hasMessageStartingWith("NOREPLICAS");
    assertThatThrownBy(
            () ->
                source.eval(
                    "redis.call('SET', KEYS[1], 1) return redis.call('SET', 'purchase:{7}', 1)",
                    ScriptOutputType.STATUS, "inventory:{7}"))
        .hasMessageStartingWith("NOREPLICAS");
    assertThat(source.get("inventory:{7}")).isNull();
    assertThat(source.set("profile:7", "asynchronous")).isEqualTo("OK");
    assertThat(source.get("purchase:0")).isEqualTo("paid");
    assertThat(source.keys("profile:*")).containsExactly("profile:7");

    deployment.runLocal("link", "heal", "--site=site-b");
    deployment.runAdmin("site-b", "promote", "--yes").assertSuccess();

    RedisAdvancedClusterCommands<String, String> promoted = connectClient("site-b");
    assertThat(
            IntStream.range(0, PURCHASE_COUNT).mapToObj(index -> promoted.get("purchase:" + index)))
        .containsOnly("paid");
    awaitCondition()
        .ignoreExceptions()
        .until(() -> promoted.set("purchase:new", "paid").equals("OK"));
  }

  private RedisAdvancedClusterCommands<String, String> connectClient(String site)
      throws IOException {
    String address = deployment.getLocalDeployment().getClientAddresses(site).getFirst();
    return deployment
        .registerResource(RedisClusterClient.create("redis://" + address))
        .connect()
        .sync();
  }
}
