package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site B adopts a slot from site C while it has only the first page of that slot from site D. */
final class InterruptedOfferTest {
  /** Two records fill a page of an offer. */
  private static final int BODY_BYTES = 300_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgedDeleteInAnIncompleteOfferSplitsNoTransaction(boolean sessionEnds) {
    var sites =
        ScriptedSites.startSites(
            new RunParameters(
                List.of(1, 1, 1, 1),
                1,
                12,
                BODY_BYTES,
                RunParameters.LARGE_BOUND,
                1,
                Duration.ofDays(1),
                false));
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory[] accounts =
        IntStream.range(0, KeyLayout.BANK_SIZE)
            .mapToObj(sites::getAccount)
            .sorted(Comparator.comparing(account -> account.key.getHash(), Long::compareUnsigned))
            .toArray(KeyHistory[]::new);
    KeyHistory deleted = accounts[0];
    // The records of the first write have no body.
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    int transferId = sites.transferBalance(sites.siteA, accounts);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    sites.runOperation(sites.siteA, Kind.MERGE, accounts[accounts.length - 1], deleted);
    sites.runForSeconds(2);
    assertThat(deleted.getRecord(siteD)).isNull();
    sites.isolateSite(sites.siteA);
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.deployment.healLink(sites.siteB, siteD);
    sites.runForSeconds(3);
    SimulatedProcess processC = sites.findLeader(sites.siteC).process;
    SimulatedProcess processD = sites.findLeader(siteD).process;
    processC.pause();
    var offered = new AtomicBoolean();
    sites.deployment.packets.filter =
        (_, _, _, message) -> {
          offered.compareAndSet(false, message instanceof SourceMessage.Repair);
          return false;
        };
    var _ = sites.deployment.operator.forcePromotion(sites.siteB, 0);
    sites.waitUntil(offered::get);
    processD.pause();
    if (sessionEnds) {
      sites.isolateSite(siteD);
    }

    processC.resume();
    sites.waitUntil(() -> accounts[1].getRecord(sites.siteB) != null);

    assertThat(Values.getWriteId(deleted.getRecord(sites.siteB))).isEqualTo(transferId);
    processD.resume();
    sites.checkConvergence();
    assertThat(sites.readKey(siteD, deleted)).isEqualTo(-1);
  }
}
