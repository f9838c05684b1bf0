package io.headwater.replication.takeover;

import io.headwater.keyspace.ExpiryChange;
import io.headwater.partition.EntryReservation;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.state.AdoptionProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.takeover.AdoptionRule.Decision;
import io.headwater.replication.takeover.AdoptionRule.Outcome;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adopts the changes of an {@link OfferTable} slot by slot, so that transactions stay whole. If it
 * adopts some of a slot's changes while the source has a concurrent change of any of their keys, it
 * stores all of them as one conflict.
 *
 * <p>A slot that fits one page is decided and written in one task and one log entry. A larger one
 * is left for an {@link ExclusiveAdoption}, unless no reader would notice its changes.
 */
final class OfferPublisher {
  private static final long MAX_BYTES_PER_TASK = 512 << 10;

  /** What the pages of a slot have shown before any is written. */
  private static final class Assessment {
    private final @Nullable Key startCursor;
    private int pageCount;
    private boolean visible;
    private boolean concurrent;
    private boolean adoptsTombstone;
    private boolean hasNewerLostWrite;
    private @Nullable Key undecidableKey;

    Assessment(@Nullable Key startCursor) {
      this.startCursor = startCursor;
    }
  }

  private final LeaderContext context;
  private final AdoptionProgress progress;
  private final AdoptionRule rule;
  private final OfferTable table;
  private final AdoptionConflicts conflicts;
  private final boolean exclusive;
  private final Consumer<Runnable> committer;
  private final BooleanSupplier active;
  private final EntryReservation memory;
  private Runnable memoryRetry = () -> {};
  private @Nullable Key cursor;
  private @Nullable Assessment assessment;
  private @Nullable Key undecidableKey;
  private int undecidableSlot = AdoptionProgress.NO_SLOT;
  private boolean largeSlotSkipped;

  /**
   * @param exclusive whether the partition serves no client and no sink meanwhile
   * @param committer commits the entry with the replication state, and then runs its argument
   * @param active whether to continue after a wait for memory
   */
  OfferPublisher(
      LeaderContext context,
      AdoptionProgress progress,
      boolean exclusive,
      Consumer<Runnable> committer,
      BooleanSupplier active) {
    this.context = context;
    this.progress = progress;
    this.rule = new AdoptionRule(progress.sinkName, progress.basis);
    this.table = new OfferTable(context, progress.sinkName);
    this.conflicts = new AdoptionConflicts(context, rule);
    this.exclusive = exclusive;
    this.committer = committer;
    this.active = active;
    this.memory = new EntryReservation(context.leader(), this::useGrantedMemory);
  }

  AdoptionProgress getProgress() {
    return progress;
  }

  /**
   * Returns a key whose slot was listed instead of adopted because it is {@link
   * Outcome#UNDECIDABLE}, or null.
   */
  @Nullable Key getUndecidableKey() {
    return undecidableKey;
  }

  boolean hasSkippedLargeSlot() {
    return largeSlotSkipped;
  }

  /** Publishes the slot groups below {@code endSlotGroup}, all of whose rows must be applied. */
  void publishSlots(int endSlotGroup, Runnable onPublished) {
    long byteCount = 0;
    while (byteCount < MAX_BYTES_PER_TASK) {
      OfferTable.Page page =
          table.readPage(cursor, endSlotGroup, conflicts::estimateOverwrittenBytes);
      if (page == null || (byteCount > 0 && page.byteCount() > MAX_BYTES_PER_TASK - byteCount)) {
        break;
      }
      // A small change can list a large record, so the size of the offer does not bound the entry.
      if (byteCount == 0
          && !memory.tryReserve(
              page.changes().size(), Math.max(page.byteCount(), MAX_BYTES_PER_TASK))) {
        memoryRetry = () -> publishSlots(endSlotGroup, onPublished);
        return;
      }
      byteCount += page.byteCount();
      if (page.slot() == undecidableSlot) {
        listPage(page);
      } else if (page.slot() == progress.slot) {
        writePage(page);
      } else {
        assessPage(page);
      }
    }
    if (byteCount == 0) {
      onPublished.run();
    } else {
      committer.accept(() -> publishSlots(endSlotGroup, onPublished));
    }
    memory.cancelReservation();
  }

  private void useGrantedMemory() {
    if (active.getAsBoolean()) {
      memoryRetry.run();
    } else {
      memory.closeReservation();
    }
  }

  private void assessPage(OfferTable.Page page) {
    Assessment slot = assessment == null ? new Assessment(cursor) : assessment;
    assessment = page.endsSlot() ? null : slot;
    cursor = page.changes().getLast().key();
    slot.pageCount++;
    decideChanges(
        page,
        (change, decision) -> {
          slot.visible |= isVisible(change, decision);
          slot.adoptsTombstone |= !change.lost() && decision.outcome() == Outcome.ADOPTED_TOMBSTONE;
          slot.hasNewerLostWrite |= change.lost() && decision.mayChangeRecord();
          // A lost write may have replaced the rest of that tombstone's transaction.
          slot.visible |= slot.adoptsTombstone && slot.hasNewerLostWrite;
          slot.concurrent |= decision.concurrent();
          if (decision.outcome() == Outcome.UNDECIDABLE) {
            slot.undecidableKey = change.key();
          }
        });
    if (!page.endsSlot()) {
      return;
    }
    if (slot.visible && slot.undecidableKey != null) {
      undecidableKey = slot.undecidableKey;
      undecidableSlot = page.slot();
      cursor = slot.startCursor;
      return;
    }
    if (slot.pageCount > 1 && slot.visible && !exclusive) {
      largeSlotSkipped = true;
      return;
    }
    progress.slot = page.slot();
    progress.visible = slot.visible;
    progress.conflictId =
        isConflict(slot) ? context.leader().getState().position().getNext().sequence() : 0;
    if (slot.pageCount == 1) {
      writeChanges(page);
    } else {
      cursor = slot.startCursor;
    }
  }

  /** Returns whether {@code change} may require a change that readers of the source notice. */
  private static boolean isVisible(OfferedChange change, Decision decision) {
    return change.lost() ? change.required() && decision.isAdopted() : decision.mayChangeRecord();
  }

  private boolean isConflict(Assessment slot) {
    // A sink in its first fullsync or rejoin may hold part of any transaction.
    boolean partial =
        progress.basis.getCompletePosition().equals(Version.ZERO)
            || (context.state().takeover.isRestored()
                && !progress.basis.ownEpochs().isEmpty()
                && progress.basis.coverage().hasGap());
    return slot.visible && (slot.concurrent || partial || rule.mayHideConflict(context));
  }

  /** Lists a page of a slot that is not adopted, so that a reset of the sink destroys no change. */
  private void listPage(OfferTable.Page page) {
    cursor = page.changes().getLast().key();
    decideChanges(
        page,
        (change, decision) -> {
          if (decision.mayChangeRecord()) {
            conflicts.addToGroup(change, 0, true);
          } else {
            conflicts.addIfDropped(change, decision);
          }
        });
  }

  /** Writes a page of a slot that has several. */
  private void writePage(OfferTable.Page page) {
    boolean[] visible = {false};
    if (!exclusive) {
      decideChanges(page, (change, decision) -> visible[0] |= isVisible(change, decision));
    }
    if (visible[0]) {
      // An adoption from another sink has changed some keys, so the rest is assessed again.
      progress.slot = AdoptionProgress.NO_SLOT;
    } else {
      cursor = page.changes().getLast().key();
      writeChanges(page);
    }
  }

  private void writeChanges(OfferTable.Page page) {
    decideChanges(
        page,
        (change, decision) -> {
          if (decision.isAdopted() && (progress.visible || !change.lost())) {
            AdoptedKeys.writeChange(context, rule, change, decision.origin(), true);
          }
          if (progress.conflictId != 0) {
            conflicts.addToGroup(
                change,
                progress.conflictId,
                !decision.isAdopted() && decision.outcome() != Outcome.KNOWN);
          } else {
            conflicts.addIfDropped(change, decision);
          }
          table.deleteChange(change.key());
        });
  }

  private void decideChanges(OfferTable.Page page, BiConsumer<OfferedChange, Decision> consumer) {
    context.leader().prefetchKeys(page.changes().stream().map(OfferedChange::key).toList());
    for (OfferedChange stored : page.changes()) {
      // Another sink's adoption may have brought a newer value since the change was stored.
      OfferedChange change = rule.resolveOrigin(context, stored);
      Decision decision = rule.decideChange(context, change);
      consumer.accept(
          change,
          decision.outcome() == Outcome.ADOPTED
                  && (mayExpireRenewedKey(change) || isFlushedLostWrite(change))
              ? new Decision(Outcome.SUPERSEDED, Version.ZERO, true)
              : decision);
    }
  }

  /** A lost write can have a higher epoch than a flush that its site did not know. */
  private boolean isFlushedLostWrite(OfferedChange change) {
    long flushEpoch = context.state().takeover.flushEpoch;
    return change.lost()
        && flushEpoch != Epochs.NONE
        && progress.basis.isUnknownToLostWrites(new Version(flushEpoch, 0));
  }

  /** A lost delete may be an expiry at a time that this source has changed meanwhile. */
  private boolean mayExpireRenewedKey(OfferedChange change) {
    if (!change.lost() || change.record() != null) {
      return false;
    }
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    ReplayableRow row = ReplayableWrites.findCurrentRow(context, change.key(), current);
    return row != null
        && row.spans().stream()
            .anyMatch(
                span ->
                    !span.write().expiry().equals(ExpiryChange.NONE)
                        && progress.basis.isUnknownToLostWrites(span.last()));
  }
}
