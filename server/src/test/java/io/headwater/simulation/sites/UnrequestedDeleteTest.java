package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.record.Version;
import io.headwater.simulation.sites.ClientOperation.Kind;
import org.junit.jupiter.api.Test;

/** {@link DurableLinearizableSource} rejects a tombstone that no client or expiry explains. */
final class UnrequestedDeleteTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);
  private final KeyHistory key = sites.getKey(0);

  @Test
  void rejectsADeleteLongBeforeTheExpiryTime() {
    sites.writeKey(sites.siteA, key);
    // Every fourth write identifier selects a short lifetime.
    long writeId;
    do {
      writeId = sites.runOperation(sites.siteA, Kind.SET_EXPIRY, key).writeId;
    } while (writeId % 4 == 0);

    assertTombstoneIsRejected();
  }

  @Test
  void rejectsARepetitionOfADeleteThatPrecedesTheValue() {
    sites.writeKey(sites.siteA, key);
    sites.deleteKey(sites.siteA, key);
    sites.writeKey(sites.siteA, key);
    sites.runOperation(sites.siteA, Kind.PERSIST, key);

    assertTombstoneIsRejected();
  }

  private void assertTombstoneIsRejected() {
    sites.runForSeconds(1);
    CommitHistory history = sites.deployment.history;
    PartitionLog log = sites.getLog(sites.siteA);

    var version = new Version(log.position.epoch(), log.position.sequence() + 1);

    SourceWrite current = key.getTimeline(sites.siteA).getCurrentWrite();

    history.durability.checkWriteWasSubmitted(
        new SourceWrite(sites.siteA, current, version, key, null, history.log.getNanoTime()));

    assertThatThrownBy(history.log::throwIfViolated)
        .hasMessageContaining("DurableLinearizableSource");
  }
}
