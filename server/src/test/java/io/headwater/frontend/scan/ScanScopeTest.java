package io.headwater.frontend.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.PartitionScan.Page;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanScopeTest {
  private static final Node LOCAL = new Node(0, "local", "127.0.0.1", 1, true);
  private static final Node REMOTE = new Node(1, "remote", "127.0.0.1", 2, true);
  private static final Page EMPTY_PAGE = new Page(List.of(), 0);

  private final List<CompletableFuture<Page>> probes = new ArrayList<>();
  private Topology topology;
  private long nowNanos;
  private final ScanScope scope =
      new ScanScope(
          () -> topology,
          (_, _) -> {
            probes.add(new CompletableFuture<>());
            return probes.getLast();
          },
          () -> nowNanos);

  @Test
  void coversAPartitionForTenMinutesAfterAStartAndAfterEachLeadership() {
    for (long lastLocalTerm : new long[] {0, 5}) {
      setLeader(REMOTE, lastLocalTerm);
      assertThat(isCoveredAfter(Duration.ZERO)).isTrue();
      probes.getLast().complete(new Page(List.of(new byte[1]), 0));
      assertThat(isCoveredAfter(Duration.ofMinutes(10))).isTrue();
      assertThat(isCoveredAfter(Duration.ofMinutes(2))).isFalse();
    }
    setLeader(LOCAL, 7);
    assertThat(isCoveredAfter(Duration.ofHours(1))).isTrue();
  }

  @Test
  void releasesAPartitionOnlyIfItIsEmptyAfterTheLastLeadership() {
    setLeader(REMOTE, 1);
    scope.releasePartitions();
    setLeader(REMOTE, 3);
    probes.getLast().complete(EMPTY_PAGE);
    assertThat(isCoveredAfter(Duration.ZERO)).isTrue();

    probes.getLast().completeExceptionally(new IllegalStateException("no leader"));
    assertThat(isCoveredAfter(Duration.ZERO)).isTrue();

    probes.getLast().complete(EMPTY_PAGE);
    assertThat(isCoveredAfter(Duration.ZERO)).isFalse();
  }

  @Test
  void coversAnEmptyPartitionUntilClientsKnowItsReturnedLeader() {
    for (Node leader : List.of(REMOTE, LOCAL, REMOTE)) {
      setLeader(leader, probes.isEmpty() ? 0 : 3);
      scope.releasePartitions();
    }
    probes.forEach(probe -> probe.complete(EMPTY_PAGE));
    assertThat(isCoveredAfter(Duration.ofSeconds(60))).isTrue();

    assertThat(isCoveredAfter(Duration.ofSeconds(30))).isTrue();
    probes.getLast().complete(EMPTY_PAGE);
    assertThat(isCoveredAfter(Duration.ZERO)).isFalse();
  }

  @Test
  void onlyTheLeaderReturnsTheKeysOfAPartition() {
    setLeader(REMOTE, 1);

    ExpectedFailure.assertStillFails(
        17, "was true", () -> assertThat(isCoveredAfter(Duration.ZERO)).isFalse());
  }

  private void setLeader(Node leader, long lastLocalTerm) {
    List<Node> nodes = List.of(LOCAL, REMOTE);
    topology =
        new Topology(
            "site-a",
            false,
            LOCAL,
            nodes,
            List.of(new Topology.Partition(leader, 7, nodes, leader, lastLocalTerm)));
  }

  private boolean isCoveredAfter(Duration delay) {
    nowNanos += delay.toNanos();
    scope.releasePartitions();
    return scope.getPartitions(topology, topology, nowNanos).get(0);
  }
}
