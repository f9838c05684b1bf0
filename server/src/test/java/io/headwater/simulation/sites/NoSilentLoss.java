package io.headwater.simulation.sites;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 4, without the order of the product's versions. In the end, each committed payload is
 * present, is listed as a lost write or a conflict, or was overwritten by a write at a site that
 * had it. An adoption keeps the effect of an acknowledged write that kept the payload, or lists its
 * key.
 */
final class NoSilentLoss {
  private record Payload(KeyHistory key, int writeId) {}

  private final CommitHistory history;

  /** The payloads that are not yet known to be overwritten or listed, with their last writes. */
  private final Map<Payload, SourceWrite> unaccountedPayloads = new LinkedHashMap<>();

  /** The writes that kept a payload, and that an adoption has undone without a known listing. */
  private final List<ClientOperation> undoneWrites = new ArrayList<>();

  /**
   * The unaccounted payloads that each site has stored in its list since it last lost its disks.
   */
  private final Map<Site, Map<Payload, SourceWrite>> storedPayloadsBySite = new HashMap<>();

  NoSilentLoss(CommitHistory history) {
    this.history = history;
  }

  /** Call this before {@code write} replaces its key's record. */
  void recordWrite(SourceWrite write) {
    if (write.replayed) {
      recordAdoption(write.site, write.key, write.version.epoch(), write.record);
      return;
    }
    if (write.expiryOnly) {
      return;
    }
    unaccountedPayloads.remove(
        new Payload(write.key, Values.getWriteId(write.key.getRecord(write.site))));
    if (write.record != null) {
      unaccountedPayloads.put(new Payload(write.key, Values.getWriteId(write.record)), write);
    }
  }

  /**
   * Call this before the source of {@code epoch} replaces its record of {@code key} by {@code
   * adopted}.
   */
  void recordAdoption(Site site, KeyHistory key, long epoch, byte[] adopted) {
    if (Values.getWriteId(adopted) == Values.getWriteId(key.getRecord(site))) {
      return;
    }
    boolean expiryKept = adopted == null;
    for (ClientOperation write : key.getTimeline(site).listSamePayloadWrites(epoch).reversed()) {
      boolean setsExpiry = write.kind != ClientOperation.Kind.NO_OP;
      expiryKept =
          expiryKept
              || (setsExpiry
                  && Records.getExpiryMillis(adopted)
                      == Records.getExpiryMillis(write.writtenRecords[0]));
      if (write.succeeded && !(setsExpiry && expiryKept)) {
        history.log.countEvent("writes of the same payload undone by an adoption");
        undoneWrites.add(write);
      }
    }
  }

  void recordListedWrites(List<UnresolvedWrite> listed) {
    for (UnresolvedWrite write : listed) {
      KeyHistory key = history.getKey(new Key(write.key()));
      unaccountedPayloads.remove(new Payload(key, Values.getWriteId(write.record())));
      undoneWrites.removeIf(
          undone ->
              undone.keys.contains(key)
                  && Values.getWriteId(undone.writtenRecords[0])
                      == Values.getWriteId(write.record()));
    }
  }

  /** {@code site} has stored {@code record} of {@code key} as a lost write or a conflict. */
  void recordStoredRow(Site site, KeyHistory key, byte[] record) {
    var payload = new Payload(key, Values.getWriteId(record));
    SourceWrite write = unaccountedPayloads.get(payload);
    if (write != null) {
      storedPayloadsBySite.computeIfAbsent(site, _ -> new HashMap<>()).putIfAbsent(payload, write);
    }
  }

  /** The rows that {@code site} had stored were listed, but no command can read them any more. */
  void recordDataLoss(Site site) {
    storedPayloadsBySite.getOrDefault(site, Map.of()).forEach(unaccountedPayloads::remove);
    storedPayloadsBySite.remove(site);
  }

  /** A write is listed by its own source, as lost, or by a later one, as a conflict. */
  private boolean mayHaveLostList(SourceWrite write) {
    return history
        .partitions
        .get(write.key.partition)
        .epochs
        .tailMap(write.version.epoch())
        .values()
        .stream()
        .anyMatch(
            epoch ->
                epoch.sourceDataLost
                    && (epoch.source.site.equals(write.site) || write.isReplicated()));
  }

  /** Call this once the sites have converged on {@code source} and all lists are recorded. */
  void checkFinalState(Site source, List<Site> sites) {
    unaccountedPayloads.forEach(
        (payload, write) -> {
          boolean destroyed =
              mayHaveLostList(write)
                  || sites.stream()
                      .anyMatch(
                          site ->
                              site.resetRequested
                                  && write.getReceivedNanos(site) != Long.MAX_VALUE);
          if (!destroyed && payload.writeId != Values.getWriteId(payload.key.getRecord(source))) {
            history.log.reportViolation(
                NoSilentLoss.class, write + " is not present, listed or overwritten");
          }
        });
    for (ClientOperation write : undoneWrites) {
      if (write.partitionLog.site.dataLossNanos < write.submittedNanos) {
        history.log.reportViolation(
            NoSilentLoss.class, "an adoption listed no conflict and undid " + write);
      }
    }
  }
}
