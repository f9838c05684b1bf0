package io.headwater.replication.session;

import io.headwater.link.SiteLink;
import io.headwater.record.Records;
import io.headwater.replication.state.LeaderContext;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.PartitionView;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Bounds, for all partitions of a node, the pages of records that a sink has read for its source. A
 * session has one such page at a time, which is charged until the source has answered it.
 */
public final class ReplyMemory {
  /** A page ends with the record that reaches its size. */
  private static final long RESERVED_BYTES = (1L << 20) + Records.MAX_RECORD_BYTES;

  private final SessionScope scope;
  private final HeapBudget.Account account;
  private long chargedBytes;

  public ReplyMemory(LeaderContext context, SessionScope scope) {
    this.scope = scope;
    this.account =
        scope.openAccount(
            context
                .site()
                .budgets()
                .getSendBudget(context.state().sourceSite, SiteLink.Traffic.REPAIR));
  }

  /** Releases the previous page, and reads the next one in the background once memory is free. */
  public <T> void readPage(
      Function<PartitionView, T> reader, ToLongFunction<T> byteCounter, Consumer<T> continuation) {
    releasePage();
    Runnable read =
        () ->
            scope.readInBackground(
                0,
                reader,
                page -> {
                  chargedBytes = byteCounter.applyAsLong(page);
                  account.chargeBytes(chargedBytes);
                  account.cancelReservation();
                  continuation.accept(page);
                });
    if (account.tryReserve(RESERVED_BYTES, () -> scope.executeTask(read))) {
      read.run();
    }
  }

  public void releasePage() {
    account.releaseBytes(chargedBytes);
    chargedBytes = 0;
  }
}
