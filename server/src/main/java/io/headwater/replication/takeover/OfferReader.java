package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.partition.PartitionState;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.Reply;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * At a sink, finds what it holds outside the history of a new source. The sink does not change
 * meanwhile.
 */
public final class OfferReader {
  private static final int MAX_OFFER_BYTES = 512 << 10;
  private static final int MAX_EVIDENCE_BYTES = 256 << 10;
  private static final int MAX_SCANNED_KEYS = 1 << 17;

  private final ReplicationState state;
  private final History sourceHistory;

  /** The history that lacks the lost writes. A backup also lacks replicated ones. */
  private final History successorHistory;

  /** Whether {@link #successorHistory} is that of another sink of a restored source. */
  private final boolean offersReplicatedWrites;

  private final Version commonPrefix;
  private final boolean sourceRestored;
  private final boolean partial;
  private final boolean offersAllRecords;
  private final boolean listsKeys;
  private final boolean offersEvidence;
  private final boolean offersLostWrites;
  private final Version tombstoneHorizon;
  private final long flushEpoch;
  private final BitSet candidateLeaves = new BitSet();

  /** Reads the applied state, which must equal the evaluated one. */
  public OfferReader(LeaderContext context, SourceMessage.Open open) {
    this.state = ReplicationState.decodeState(context.getReplica().getAppliedReplicationState());
    this.sourceHistory = open.history();
    this.sourceRestored = open.restored();
    this.commonPrefix = state.history.findCommonPrefix(sourceHistory);
    PartitionState applied = context.getAppliedState();
    this.offersReplicatedWrites = mayOfferReplicatedWrites(open, applied);
    if (offersReplicatedWrites) {
      this.successorHistory = open.latestSinkHistory();
    } else {
      this.successorHistory =
          open.restored() && state.incidents.export != null ? state.history : sourceHistory;
    }
    // No client has read the data of a first fullsync, a seed or a reset, so only a backup needs
    // it. In a seed with lost writes, an absence may be a lost delete. A source that serves clients
    // could not tell the absences of any seed from its gap.
    this.partial =
        (!state.seeded && !context.getReplica().isServing())
            || (state.restorePending
                && (state.getDivergentChangeCount() > 0 || !open.restorePending()));
    boolean mayOffer =
        !state.history.isEmpty()
            && (!partial || open.restored())
            && (!state.restorePending || mayOfferSeed(open))
            && (open.restored() || !hasOnlyHiddenChanges())
            && state.history.getLastEpoch() != sourceHistory.getLastEpoch();
    Version purged =
        offersReplicatedWrites
            ? applied.purgedThrough()
            : state.takeover.limitToForeignDeletes(applied.purgedThrough(), applied.position());
    // A delete from an abandoned epoch can sort below the common prefix without being part of it.
    boolean purgedUnknownDelete =
        purged.isAfter(commonPrefix)
            || (purged.isAfter(Version.ZERO) && !sourceHistory.containsVersion(purged));
    // A restored source has keys whose deletes this sink learned only as absences.
    Version inherited =
        state.takeover.limitToForeignDeletes(state.inheritedHorizon, applied.position());
    boolean deletesUnknown = purgedUnknownDelete || inherited.isAfter(commonPrefix);
    this.offersAllRecords =
        open.restorePending()
            && !partial
            && state.takeover.ownEpochs.isEmpty()
            && RestoredHistory.hasLostChanges(
                sourceHistory,
                state.history,
                state.coverage.getCompletePosition(applied.position()));
    // A flush also covers the source's keys that this sink never had. A lost one is not offered.
    boolean offersFlush =
        state.seeded
            && !partial
            && state.takeover.flushEpoch > open.flushEpoch()
            && (state.history.containsEpoch(state.takeover.flushEpoch) || !state.coverage.hasGap())
            && !hasOwnFlush();
    this.flushEpoch = offersFlush ? state.takeover.flushEpoch : Epochs.NONE;
    this.listsKeys =
        mayOffer
            && state.seeded
            && !partial
            && !mayHavePurgedLostFlush(open, applied)
            && (deletesUnknown || offersFlush || offersAllRecords);
    this.offersLostWrites =
        listsKeys
            || offersReplicatedWrites
            || state.holdsForeignChanges(sourceHistory, applied.position());
    // A key list shows every purged delete as an absence, a former source's own deletes too.
    this.tombstoneHorizon =
        listsKeys
            ? context.getTombstoneHorizon()
            : state.takeover.limitToForeignDeletes(
                context.getTombstoneHorizon(), applied.position());
    this.offersEvidence =
        mayOffer && readEvidencePage(context.getStore(), EvidenceCursor.ZERO, 0).truncated();
    for (int leaf = 0; mayOffer && leaf < Key.LEAF_COUNT; leaf++) {
      candidateLeaves.set(
          leaf,
          listsKeys
              || context
                  .getStore()
                  .summarizeLeaves(new LeafRange(leaf, leaf + 1))
                  .maxVersion()
                  .isAfter(getThreshold(leaf)));
    }
  }

  /**
   * Returns whether this is a former source whose successor had received writes that the restored
   * source lacks. After a purge of a lost delete, an absence would not show which kind it is. A
   * site that has shown changes of others offers as after a promotion, so that it keeps them.
   */
  private boolean mayOfferReplicatedWrites(SourceMessage.Open open, PartitionState applied) {
    long epoch = applied.position().epoch();
    Version fork = state.history.findCommonPrefix(open.latestSinkHistory());
    return state.takeover.isOwnEpoch(epoch)
        && open.latestSinkHistory().getLastEpoch() > epoch
        && state.takeover.isOwnEpoch(fork.epoch())
        && fork.isAfter(commonPrefix)
        && !state.holdsForeignChanges(sourceHistory, applied.position())
        && !applied.purgedThrough().isAfter(fork);
  }

  /**
   * Returns whether this is a former source in mid-rejoin whose readers have seen no change of
   * another site that the source lacks. What it has received since is hidden from readers, and
   * offering it would make the source adopt lost writes.
   */
  private boolean hasOnlyHiddenChanges() {
    ExportProgress export = state.incidents.export;
    return export != null
        && !state.takeover.lastForeignPosition.isAfter(
            export.ownHistory.findCommonPrefix(sourceHistory));
  }

  /** Returns whether any key of a backup may be absent only because of this site's lost flush. */
  private boolean mayHavePurgedLostFlush(SourceMessage.Open open, PartitionState applied) {
    ExportProgress export = state.incidents.export;
    History ownHistory = export == null ? state.history : export.ownHistory;
    return (open.restored() || open.restorePending())
        && hasOwnFlush()
        && state.takeover.flushEpoch > open.flushEpoch()
        && applied.purgedThrough().isAfter(ownHistory.findCommonPrefix(successorHistory));
  }

  /**
   * Returns whether a seeded sink, which no client has read, may offer. A seed that no source has
   * streamed to must not change a source that serves clients.
   */
  private boolean mayOfferSeed(SourceMessage.Open open) {
    return open.restored()
        && (open.restorePending() || state.sink.runId != 0)
        && state.takeover.ownEpochs.isEmpty();
  }

  private boolean hasOwnFlush() {
    return wasSource(state.takeover.flushEpoch);
  }

  /** Returns the position through which an offered absence may stand for a purged delete. */
  public Version getTombstoneHorizon() {
    return partial && hasOffer() ? Version.ZERO : tombstoneHorizon;
  }

  public boolean hasOffer() {
    return !candidateLeaves.isEmpty();
  }

  /** Returns whether the sink may have {@link ReplayableWrites} that the source lacks. */
  public boolean hasEvidenceOffer() {
    return offersEvidence;
  }

  /** Returns the next of those writes after {@code cursor}. Thread-safe. */
  public Reply readEvidenceOffer(PartitionView view, EvidenceCursor cursor) {
    AdoptionEvidence.Page page = readEvidencePage(view, cursor, MAX_EVIDENCE_BYTES);
    return new Reply(
        new SinkMessage.EvidenceOffer(
            page.truncated() ? page.end() : null,
            page.rows().stream().flatMap(row -> findOfferedRow(view, row).stream()).toList()),
        List.of());
  }

  private AdoptionEvidence.Page readEvidencePage(
      PartitionView view, EvidenceCursor cursor, int maxBytes) {
    return AdoptionEvidence.readPage(
        view,
        cursor.skipThrough(state.coverage.getCompletePosition(commonPrefix)),
        Long.MAX_VALUE,
        maxBytes);
  }

  /** A former source's own writes are lost writes, and are not adopted. */
  private Optional<EvidenceRow> findOfferedRow(PartitionView view, EvidenceRow encoded) {
    if (encoded.kind() == EvidenceRow.Kind.PURGES) {
      return Optional.empty();
    }
    ReplayableRow row = ReplayableRow.readFrom(new ByteReader(encoded.value()));
    KeyMetadata metadata = view.getMetadata(new Key(encoded.key()));
    if (sourceHistory.containsVersion(row.getLastChange())
        || (partial && !state.history.containsVersion(row.getLastChange()))
        || !row.isCurrent(metadata, state.history)) {
      return Optional.empty();
    }
    if (sourceHistory.containsVersion(row.end())
        || (offersReplicatedWrites && successorHistory.containsVersion(row.end()))
        || !wasSource(row.end().epoch())) {
      return Optional.of(encoded);
    }
    // Without the span that has produced it, an offered record would count as a write of its value.
    return row.truncateAtEpoch(this::wasSource)
        .filter(
            prefix ->
                metadata != null
                    && prefix.containsVersion(metadata.origin())
                    && !sourceHistory.containsVersion(metadata.origin()))
        .map(prefix -> new EvidenceRow(encoded.kind(), encoded.key(), prefix.encodeRow()));
  }

  private boolean wasSource(long epoch) {
    return state.takeover.isOwnEpoch(epoch) || state.takeover.unexportedEpochs.contains(epoch);
  }

  /** Returns the offer for the keys from {@code firstHash}. Thread-safe. */
  public Reply readOffer(PartitionView view, long firstHash) {
    Scan scan = new Scan(view, firstHash);
    for (LeafRange range : LeafRange.findRanges(candidateLeaves)) {
      if (scan.nextHash == 0 && range.end() > Key.getLeaf(firstHash)) {
        view.scanMetadata(
            new LeafRange(Math.max(range.start(), Key.getLeaf(firstHash)), range.end()), scan);
      }
    }
    return new Reply(
        new SinkMessage.Offer(
            scan.nextHash,
            flushEpoch,
            listsKeys ? scan.keyHashes : null,
            scan.lostWrites,
            scan.lostRows,
            state.takeover.ownEpochs,
            state.takeover.lastForeignPosition,
            partial,
            state.sink.formerPrefix),
        scan.statements);
  }

  /** Returns the size of a result of {@link #readOffer}. */
  public static long estimateHeapBytes(Reply offer) {
    return new Packet(0, 0, 0, offer.message().encodeMessage(), offer.statements())
        .estimateHeapBytes();
  }

  /** The source has every change of {@code leaf} through the returned position. */
  private Version getThreshold(int leaf) {
    return state.coverage.getCompletePosition(leaf, commonPrefix);
  }

  /** See {@link OfferedChange#lost} for why a lost write can be offered. */
  private boolean isOffered(Key key, KeyMetadata metadata) {
    if (offersAllRecords && !metadata.isTombstone()) {
      return true;
    }
    Version origin =
        metadata.origin().equals(Version.ZERO) ? metadata.version() : metadata.origin();
    // A delete that was adopted by absence is newer than its origin, which the source's history may
    // contain.
    boolean known =
        sourceHistory.containsVersion(metadata.isTombstone() ? metadata.version() : origin);
    return metadata.version().isAfter(getThreshold(key.getLeaf()))
        && !known
        // A reset has discarded the records that it has not overwritten yet.
        && (!partial || state.history.containsVersion(metadata.version()))
        && (!state.takeover.isLostWrite(metadata, successorHistory) || offersLostWrites)
        && !isWithheld(key, metadata);
  }

  /** Returns whether {@code metadata} is a lost write that no offered transaction needs. */
  private boolean isWithheld(Key key, KeyMetadata metadata) {
    return offersReplicatedWrites
        && state.takeover.isLostWrite(metadata, successorHistory)
        && !metadata.lastTransaction().isAfter(getThreshold(key.getLeaf()));
  }

  /** Returns whether {@code key} may be part of a transaction that the source lacks. */
  private boolean isMarked(Key key, KeyMetadata metadata) {
    return listsKeys || metadata.lastTransaction().isAfter(getThreshold(key.getLeaf()));
  }

  /**
   * See {@link ReplacedChanges}. The history of a backup does not show what a failover has lost.
   */
  private @Nullable Version findReplacedOrigin(PartitionView view, Key key) {
    Version origin = sourceRestored ? null : ReplacedChanges.findOrigin(view, key);
    return origin == null || sourceHistory.containsVersion(origin) ? null : origin;
  }

  private final class Scan implements BiPredicate<Key, KeyMetadata> {
    private final PartitionView view;
    private final long firstHash;
    private final List<Statement> statements = new ArrayList<>();
    private final LongList keyHashes = new LongArrayList();
    private final BitSet lostWrites = new BitSet();
    private final List<EvidenceRow> lostRows = new ArrayList<>();
    private long byteCount;
    private int keyCount;
    private long lastHash;
    private long nextHash;

    Scan(PartitionView view, long firstHash) {
      this.view = view;
      this.firstHash = firstHash;
    }

    @Override
    public boolean test(Key key, KeyMetadata metadata) {
      if (Long.compareUnsigned(key.getHash(), firstHash) < 0) {
        return true;
      }
      if ((byteCount >= MAX_OFFER_BYTES || keyCount >= MAX_SCANNED_KEYS)
          && key.getHash() != lastHash) {
        nextHash = key.getHash();
        return false;
      }
      keyCount++;
      lastHash = key.getHash();
      boolean offered = isOffered(key, metadata);
      // A tombstone can be older than a purged delete of its key, so it counts as an absence.
      if (offered || !metadata.isTombstone() || isWithheld(key, metadata)) {
        keyHashes.add(lastHash);
      }
      byteCount += listsKeys ? 8 * Long.BYTES : 0;
      if (offered) {
        byte[] record = view.getRecord(key);
        if ((record == null) != metadata.isTombstone()) {
          throw new DamagedDataException("the record of key=" + key + " contradicts its metadata");
        }
        boolean lost = state.takeover.isLostWrite(metadata, successorHistory);
        lostWrites.set(statements.size(), lost);
        ReplayableRow row =
            lost && record != null ? ReplayableWrites.findProducingRow(view, key, metadata) : null;
        if (row != null) {
          byte[] encodedRow = row.encodeRow();
          lostRows.add(new EvidenceRow(EvidenceRow.Kind.ALL_WRITES, key.getBytes(), encodedRow));
          byteCount += key.getBytes().length + encodedRow.length;
        }
        statements.add(
            Statements.createWhole(
                    key,
                    metadata.version(),
                    metadata.origin(),
                    lost && (record != null || !hasOwnFlush())
                        ? findReplacedOrigin(view, key)
                        : null,
                    OptionalInt.empty(),
                    record)
                .withTransactional(isMarked(key, metadata)));
        byteCount += statements.getLast().estimateBytes();
      }
      return true;
    }
  }
}
