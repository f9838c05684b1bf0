package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.NodeConfig;
import io.headwater.node.Node;
import io.headwater.runtime.Scheduler;
import io.headwater.security.NodeSecurity;
import io.headwater.security.SecurityFiles;
import io.headwater.transport.NettyNetwork;
import io.headwater.transport.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs site-a-1 with its generated files, and a second node with other credentials: site-a-2 for
 * the peer port, or site-b-1 for the link port. The first message in each direction is the
 * handshake, so data has passed exactly if a connection has carried a second one.
 */
class NodeIdentityTest {
  private static final int REFUSAL_COUNT = 3;

  enum Credential {
    OTHER_SITE,
    OTHER_AUTHORITY,
    PLAINTEXT
  }

  @TempDir private static Path directory;
  private static GeneratedDeployment deployment;
  private static Node node;
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Traffic opened = new Traffic();
  private final Traffic accepted = new Traffic();

  @BeforeAll
  static void startNode() throws IOException {
    deployment = new GeneratedDeployment(directory.resolve("deployment"), 2, 1, 1);
    node = Node.start(deployment.loadConfig("site-a-1"), UnaryOperator.identity());
  }

  @AfterAll
  static void stopNode() throws IOException {
    node.close();
    deployment.close();
  }

  @AfterEach
  void assertNoFatalError() {
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-a-2", "site-b-1"})
  void nodeWithItsOwnCertificateExchangesData(String name) {
    runSecondNode(
        name,
        loadSecurity(deployment.loadConfig(name)),
        () ->
            awaitCondition()
                .until(() -> opened.dataCount.get() > 0 && accepted.dataCount.get() > 0));
  }

  @ParameterizedTest
  @CsvSource({
    "site-a-2, OTHER_SITE", "site-a-2, OTHER_AUTHORITY", "site-a-2, PLAINTEXT",
    "site-b-1, OTHER_SITE", "site-b-1, OTHER_AUTHORITY", "site-b-1, PLAINTEXT"
  })
  void nodeWithInvalidCredentialsExchangesNoData(String name, Credential credential)
      throws IOException {
    NodeSecurity security =
        switch (credential) {
          case OTHER_SITE -> loadSecurity(deployment.loadConfig("site-c-1"));
          case OTHER_AUTHORITY -> createForeignSecurity(name);
          case PLAINTEXT -> null;
        };

    runSecondNode(
        name,
        security,
        () -> awaitCondition().until(() -> opened.hasOutcome() && accepted.hasOutcome()));

    assertThat(opened.dataCount).hasValue(0);
    assertThat(accepted.dataCount).hasValue(0);
  }

  private static NodeSecurity loadSecurity(NodeConfig config) {
    return new NodeSecurity(config.security(), config.cluster().site());
  }

  /** The result also trusts the real authority, so that only site-a-1 can refuse a connection. */
  private NodeSecurity createForeignSecurity(String name) throws IOException {
    try (var foreign = new GeneratedDeployment(directory.resolve("foreign-" + name), 2, 1)) {
      NodeConfig config = foreign.loadConfig(name);
      SecurityFiles files = config.security();
      Files.write(
          files.authorityFile(),
          Files.readAllBytes(deployment.getNodeFile(name, "authority.pem")),
          StandardOpenOption.APPEND);
      return loadSecurity(config);
    }
  }

  private void runSecondNode(String name, NodeSecurity security, Runnable action) {
    try (var network = new NettyNetwork(fatalErrors::add, security);
        var _ = Node.start(deployment.loadConfig(name), _ -> new ObservedNetwork(network))) {
      action.run();
    }
  }

  /** Counts, over the connections of one direction, refusals and messages after the handshake. */
  private static final class Traffic {
    final AtomicInteger refusalCount = new AtomicInteger();
    final AtomicInteger dataCount = new AtomicInteger();

    boolean hasOutcome() {
      return refusalCount.get() >= REFUSAL_COUNT || dataCount.get() > 0;
    }

    Network.Listener observeListener(Network.Listener listener) {
      return new Network.Listener() {
        private int messageCount;

        @Override
        public void onMessage(byte[] message) {
          if (++messageCount > 1) {
            dataCount.incrementAndGet();
          } else if (new String(message, UTF_8).contains("cannot identify a node")) {
            refusalCount.incrementAndGet();
          }
          listener.onMessage(message);
        }

        @Override
        public void onClose(String cause) {
          refusalCount.incrementAndGet();
          listener.onClose(cause);
        }
      };
    }
  }

  /** Observes the connections with site-a-1. No other node runs. */
  private final class ObservedNetwork implements Network {
    private final Network delegate;

    ObservedNetwork(Network delegate) {
      this.delegate = delegate;
    }

    @Override
    public void listen(
        String address, Scheduler scheduler, Function<Connection, Listener> acceptor) {
      delegate.listen(address, scheduler, acceptor.andThen(accepted::observeListener));
    }

    @Override
    public Connection connect(String address, Scheduler scheduler, Listener listener) {
      var addresses = deployment.getAddresses("site-a-1");
      boolean observed =
          address.equals(addresses.peer().toString())
              || address.equals(addresses.link().toString());
      return delegate.connect(
          address, scheduler, observed ? opened.observeListener(listener) : listener);
    }
  }
}
