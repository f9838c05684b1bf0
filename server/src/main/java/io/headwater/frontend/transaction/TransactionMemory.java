package io.headwater.frontend.transaction;

import io.headwater.command.CommandException;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.MemoryAccount;
import io.headwater.frontend.connection.Request;

/** The memory of a connection's watched keys and queued commands. */
final class TransactionMemory {
  /** The heap that a queued command or watched key needs beside its arguments. */
  static final int ENTRY_OVERHEAD_BYTES = 128;

  private final MemoryAccount account;
  private final int maxBytes;
  private long chargedBytes;

  TransactionMemory(MemoryAccount account, int maxBytes) {
    this.account = account;
    this.maxBytes = maxBytes;
  }

  /** Charges an entry of {@code bytes}, or throws {@link CommandException}. */
  void chargeEntry(long bytes) {
    long entryBytes = bytes + ENTRY_OVERHEAD_BYTES;
    if (chargedBytes + entryBytes > maxBytes) {
      throw CommandException.createSizeError("transaction", chargedBytes + entryBytes, maxBytes);
    }
    if (!account.tryCharge(entryBytes, true)) {
      throw new CommandException(ClientErrors.MEMORY_ERROR);
    }
    chargedBytes += entryBytes;
  }

  /** Lets {@code request} release all entries when it ends. */
  void transferEntries(Request request) {
    request.addQueuedBytes(chargedBytes);
    chargedBytes = 0;
  }

  void releaseEntries() {
    account.chargeBytes(-chargedBytes);
    chargedBytes = 0;
  }
}
