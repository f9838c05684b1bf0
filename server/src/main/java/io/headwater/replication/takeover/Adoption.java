package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.replication.fullsync.Fullsync;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.SessionOwner;
import io.headwater.replication.state.AdoptionProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.OfferBasis;
import io.headwater.replication.state.ReceivedOffer;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.takeover.AdoptionRule.Decision;
import io.headwater.replication.takeover.AdoptionRule.Outcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the changes of earlier epochs that a sink has shown and this source lacks, so that no
 * read at that sink goes back. A change that no transaction can link to another key is adopted on
 * arrival. The others wait in the {@link OfferTable} until their slot group is complete.
 */
public final class Adoption {
  /**
   * Bounds the deletes of one entry, since a part of an offer can span any number of local keys.
   */
  private static final int MAX_UNLISTED_BYTES = 512 << 10;

  /**
   * A small change can list a large record as a conflict. Above this size, changes are deferred.
   */
  static final long MAX_ENTRY_BYTES = 4 << 20;

  private final LeaderContext context;
  private final SessionOwner sink;
  private final SendWindow window;
  private final SinkMessage.Hello hello;
  private final AdoptionCheckpoint checkpoint;
  private final Consumer<OfferBasis> onFinished;
  private final OfferTable table;
  private @Nullable OfferPublisher publisher;
  private long firstHash;
  private @Nullable Key undecidableKey;

  public Adoption(
      LeaderContext context,
      SessionOwner sink,
      SendWindow window,
      SinkMessage.Hello hello,
      AdoptionCheckpoint checkpoint,
      Consumer<OfferBasis> onFinished) {
    this.context = context;
    this.sink = sink;
    this.window = window;
    this.hello = hello;
    this.checkpoint = checkpoint;
    this.firstHash = checkpoint.findFirstHash(hello);
    this.onFinished = onFinished;
    this.table = new OfferTable(context, sink.getName());
    forgetOutdatedRemoval();
    window.sendMessage(new SourceMessage.Pull(firstHash));
  }

  /** A sink that has all changes of a backup needs no evidence that its removal had discarded. */
  private void forgetOutdatedRemoval() {
    ReplicationState state = context.state();
    Version backupPosition = state.history.getTakeoverPosition();
    if (state.isAdoptingOverBackup()
        && hello.history().containsVersion(backupPosition)
        && !backupPosition.isAfter(hello.coverage().getCompletePosition(hello.position()))) {
      AdoptionEvidence.setBounds(
          context, state.evidence.bounds.withRemovedSink(sink.getName(), null));
    }
  }

  public void receiveOffer(SinkMessage.Offer offer, List<Statement> statements) {
    if (closeIfDraining()) {
      return;
    }
    // The sink's other partitions need the memory of this page, whatever this one waits for next.
    window.sendMessage(SourceMessage.Pull.RECEIPT);
    List<Key> keys = Statements.getKeys(statements);
    statements.forEach(Statements::getWholeRecord);
    var rule = new AdoptionRule(sink.getName(), new OfferBasis(hello, offer));
    if (publisher == null) {
      table.clearRows();
      publisher =
          new OfferPublisher(
              context,
              new AdoptionProgress(sink.getName(), rule.basis()),
              false,
              this::commitEntry,
              () -> !window.getScope().isClosed() && !closeIfDraining());
    }
    context.leader().prefetchKeys(keys);
    Map<Key, ReplayableRow> lostRows = new HashMap<>();
    for (EvidenceRow row : offer.lostRows()) {
      lostRows.put(new Key(row.key()), ReplayableRow.readFrom(new ByteReader(row.value())));
    }
    for (int index = 0; index < statements.size(); index++) {
      Statement statement = statements.get(index);
      Version replaced = statement.baseVersion();
      var change =
          new OfferedChange(
              keys.get(index),
              statement.version(),
              statement.origin(),
              Statements.getWholeRecord(statement),
              offer.lostWrites().get(index),
              lostRows.get(keys.get(index)),
              replaced != null && ReplacedChanges.isMissing(context, keys.get(index), replaced));
      // A flush deletes this key together with the unlisted keys of its slot.
      boolean flushed = change.record() == null && offer.flushEpoch() > change.origin().epoch();
      receiveChange(
          rule,
          rule.resolveOrigin(context, change),
          statement.transactional() || flushed || change.required());
    }
    OfferPublisher current = publisher;
    List<Long> keyHashes = offer.keyHashes();
    if (keyHashes == null) {
      publishPart(current, offer.nextHash());
      return;
    }
    // The scan reads applied keys, so it waits for those that another sink's adoption has written.
    context.state().recordOffer(sink.getName(), new ReceivedOffer(rule.basis(), offer.nextHash()));
    commitEntry(
        () ->
            publishPart(
                current,
                receiveUnlistedKeys(rule, new LongOpenHashSet(keyHashes), offer.nextHash())));
  }

  private void publishPart(OfferPublisher current, long nextHash) {
    firstHash = nextHash;
    context
        .state()
        .recordOffer(sink.getName(), new ReceivedOffer(current.getProgress().basis, nextHash));
    commitEntry(
        () -> current.publishSlots(countCompleteSlotGroups(), () -> continueAdoption(current)));
  }

  private int countCompleteSlotGroups() {
    return firstHash == 0
        ? Key.SLOT_GROUP_COUNT
        : Key.getLeaf(firstHash) * Key.SLOT_GROUP_COUNT / Key.LEAF_COUNT;
  }

  private void receiveChange(AdoptionRule rule, OfferedChange change, boolean marked) {
    if (rule.replacesAllKeys(context)) {
      ReplayableWrites.deleteLostRow(context, change.key(), rule.basis().history());
    }
    Decision decision = rule.decideChange(context, change);
    if (decision.outcome() == Outcome.UNDECIDABLE && !change.lost()) {
      undecidableKey = change.key();
    }
    if (marked
        ? decision.outcome() != Outcome.KNOWN
        : decision.isAdopted()
            && (decision.concurrent() || context.leader().getEntryBytes() > MAX_ENTRY_BYTES)) {
      table.addChange(change);
    } else if (decision.isAdopted() && !change.lost()) {
      AdoptedKeys.writeChange(context, rule, change, decision.origin(), false);
    } else {
      new AdoptionConflicts(context, rule).addIfDropped(change, decision);
    }
  }

  /**
   * Treats each local key of the offered part that the sink lacks as absent at the sink's complete
   * position. A transaction may have deleted it.
   *
   * @return the hash at which the next pull starts, or 0 after the last key
   */
  private long receiveUnlistedKeys(AdoptionRule rule, LongSet sinkKeyHashes, long endHash) {
    List<Key> unlistedKeys = new ArrayList<>();
    long[] byteCount = {0};
    long[] nextHash = {endHash};
    context
        .getStore()
        .scanMetadata(
            new LeafRange(Key.getLeaf(firstHash), Key.LEAF_COUNT),
            (key, _) -> {
              long hash = key.getHash();
              if (Long.compareUnsigned(hash, endHash - 1) > 0) {
                return false;
              }
              if (byteCount[0] >= MAX_UNLISTED_BYTES && hash != unlistedKeys.getLast().getHash()) {
                nextHash[0] = hash;
                return false;
              }
              if (Long.compareUnsigned(hash, firstHash) >= 0 && !sinkKeyHashes.contains(hash)) {
                unlistedKeys.add(key);
                byteCount[0] += key.getBytes().length + Fullsync.METADATA_BYTES_PER_KEY;
              }
              return true;
            });
    for (Key key : unlistedKeys) {
      Version position = rule.basis().getCompletePosition(key);
      receiveChange(rule, new OfferedChange(key, position, Version.ZERO, null, false), true);
    }
    return nextHash[0];
  }

  private void continueAdoption(OfferPublisher current) {
    Key listedKey = undecidableKey != null ? undecidableKey : current.getUndecidableKey();
    Key refusedKey =
        AdoptionRule.isReplacedSource(context, current.getProgress().basis) ? null : listedKey;
    ReplicationState state = context.state();
    // The next session must find a refused key or a skipped slot again.
    if (firstHash == 0 || (refusedKey == null && !current.hasSkippedLargeSlot())) {
      checkpoint.recordProgress(
          hello,
          firstHash == 0
              ? 0
              : Key.getFirstHash(
                  countCompleteSlotGroups() * Key.LEAF_COUNT / Key.SLOT_GROUP_COUNT));
    }
    if (firstHash != 0) {
      window.sendMessage(new SourceMessage.Pull(firstHash));
    } else if (current.hasSkippedLargeSlot()) {
      // That ends this session. The next one finds nothing to adopt.
      state.takeover.exclusiveAdoption = current.getProgress();
    } else {
      if (listedKey != null && refusedKey == null) {
        table.clearRows();
      }
      state.takeover.flushEpoch =
          Math.max(state.takeover.flushEpoch, current.getProgress().basis.flushEpoch());
      commitEntry(
          refusedKey == null
              ? () -> onFinished.accept(current.getProgress().basis)
              : () -> refuseSink(refusedKey));
    }
  }

  private void refuseSink(Key key) {
    if (context.state().evidence.bounds.isDiscardedFor(sink.getName())) {
      sink.refuseSession(
          "the writes to repeat on its records exceeded replication.tombstone_max_bytes after `sink remove`, so its state of key "
              + key
              + " cannot be adopted; its changes are saved as conflicts in `lost-writes list`; run `sink reset`");
      return;
    }
    if (AdoptionRule.lacksDiscardedEpoch(context, hello.history())) {
      sink.refuseSession(
          "writes that changed only an expiry time were not recorded before `sink add`, or tombstones were purged beyond replication.tombstone_max_bytes, so it may have shown a newer state of key "
              + key
              + "; its changes that the source has not adopted are saved as conflicts in `lost-writes list`; delete that key at the source, or run `sink reset`");
      return;
    }
    sink.refuseSession(
        "tombstones were purged beyond replication.tombstone_max_bytes or by a reset, or were not kept before `sink add`, so it may have shown a newer state of key "
            + key
            + "; its changes that the source has not adopted are saved as conflicts in `lost-writes list`; write or delete that key at the source, or run `sink reset`");
  }

  private void commitEntry(Runnable continuation) {
    window
        .getScope()
        .commitState(
            () -> {
              if (!closeIfDraining()) {
                continuation.run();
              }
            });
  }

  private boolean closeIfDraining() {
    return closeIfDraining(context, sink);
  }

  /** A switchover needs the position to stand still. The next source adopts instead. */
  static boolean closeIfDraining(LeaderContext context, SessionOwner sink) {
    boolean draining = context.getDirective().draining();
    if (draining) {
      sink.closeSession();
    }
    return draining;
  }
}
