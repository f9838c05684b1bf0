package io.headwater.node;

import static io.headwater.transport.ClusterVersionRange.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.replication.SourceSessions;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control thread ends a drain and raises the epoch while a partition admits writes. */
class SwitchoverCommitTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void drainedSourceRefusesWritesWheneverTheDirectiveChanges(int earlierReadCount)
      throws ReflectiveOperationException {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=1");
    var partition = sites.deployment.getCore("a-1").findPartition(0);
    long epoch = SourceSessions.getLeaderState(partition).epoch;
    var draining =
        new SiteDirective(
            100, SUPPORTED.highest(), epoch, "a", epoch, true, false, true, List.of(), List.of());
    var committed =
        new SiteDirective(
            101, SUPPORTED.highest(), epoch + 1, "b", 0, false, false, true, List.of(), List.of());
    var readCount = new AtomicInteger();

    Failure failure =
        SourceSessions.getWriteFailure(
            partition, () -> readCount.getAndIncrement() < earlierReadCount ? draining : committed);

    assertThat(failure).isNotNull();
  }

  /** Bug 501. The partition learns of the commit only at its next tick. */
  @Test
  void lostWriteIsNotAppliedBetweenTheCommitAndTheNextTick() throws ReflectiveOperationException {
    var sites = new TakeoverScript("");
    sites.cutSites("a");
    sites.writeKeys("a", "key=lost");
    sites.promoteIsolatedSite("b");
    sites.healLinks("b");
    var source = sites.deployment.getCore("b-1").findPartition(0);
    long epoch = SourceSessions.getLeaderState(source).epoch;
    var committed =
        new SiteDirective(
            101, SUPPORTED.highest(), epoch + 1, "c", 0, false, false, true, List.of(), List.of());
    SourceSessions.replaceDirectiveOfAdmission(source, committed);

    var _ = sites.getLostWrites("a").applyWrites(WriteSelection.DEFAULT, false);
    sites.runForSeconds(2);

    assertThat(sites.readKeys("b", "key")).containsExactly(TakeoverScript.ABSENT);
    assertThat(sites.listGroups("a", UnresolvedWrite.Kind.LOST)).containsExactly("key");
  }
}
