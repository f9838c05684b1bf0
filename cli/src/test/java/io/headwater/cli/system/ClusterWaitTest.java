package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cluster clients send {@code WAIT} on a connection of their choice. */
class ClusterWaitTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void clusterClientsCountOnlyASinkThatHasTheWrite() throws Exception {
    deployment.start(2, 3, "--rtt-ms=20", "--set=cluster.partition_count=6");
    deployment.awaitBalancedLeaders(2);

    assertThat(writeAndWait(60_000)).hasSize(20).containsOnly("1");
    deployment.runLocal("link", "cut");
    assertThat(writeAndWait(100)).hasSize(20).containsOnly("0");
  }

  /** Returns the replies to the {@code WAIT 1} after each of ten writes of each library. */
  private List<String> writeAndWait(int timeoutMillis) throws Exception {
    String address = deployment.getLocalDeployment().getNodes(SOURCE).getFirst().getClientAddress();
    String timeout = Integer.toString(timeoutMillis);
    String output =
        ExternalProgram.findRedisPy(deployment.getScratchDirectory())
                .runProgram("src/test/python/write_and_wait.py", address, timeout)
            + ExternalProgram.findNodeJs(deployment.getScratchDirectory())
                .runProgram("src/test/node/write-and-wait.js", address, timeout);
    return output.lines().toList();
  }
}
