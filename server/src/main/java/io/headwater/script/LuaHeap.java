package io.headwater.script;

import static io.headwater.script.NativeFunction.linkFunction;

import io.headwater.runtime.RequestBudget;

/** Allocates and counts the native memory of one Lua state. */
final class LuaHeap {
  private static final NativeFunction REALLOC = linkFunction("realloc", "p:pp");
  private static final NativeFunction FREE = linkFunction("free", "v:p");

  /** The mean of malloc's header and rounding. */
  private static final int BLOCK_OVERHEAD_BYTES = 16;

  private static final int ANNOUNCEMENT_STEP_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 16;

  /** The first block of this size is the value stack. */
  private static final int INITIAL_STACK_BYTES = 45 * VALUE_BYTES;

  /**
   * Lua 5.1 omits the up to 250 fixed parameters of a vararg function when it checks the stack's
   * capacity (CVE-2014-5461). The padding holds them, also while the stack grows from that state.
   */
  private static final int STACK_PADDING_BYTES = 4 * 256 * VALUE_BYTES;

  private long usedBytes;
  private long announcedBytes;
  private long stackAddress;

  /** Returns the size of all blocks, including garbage. */
  long getUsedBytes() {
    return usedBytes;
  }

  boolean isStackPadded() {
    return stackAddress != 0;
  }

  /** Counts the growth from now on toward the {@link RequestBudget} of the calling thread. */
  void startAnnouncements() {
    announcedBytes = usedBytes;
  }

  /** Call this before the heap grows to {@code requiredBytes}. */
  void announceGrowth(long requiredBytes) {
    if (requiredBytes - announcedBytes >= ANNOUNCEMENT_STEP_BYTES) {
      RequestBudget.getCurrent().reserveBytes(requiredBytes - announcedBytes);
      announcedBytes = requiredBytes;
    }
  }

  /** Implements {@code lua_Alloc}. */
  long resizeBlock(long address, long oldBytes, long newBytes) {
    usedBytes += newBytes - oldBytes;
    usedBytes += (long) BLOCK_OVERHEAD_BYTES * (Long.signum(newBytes) - Long.signum(oldBytes));
    if (newBytes == 0) {
      return FREE.callFunction(address);
    }
    if (stackAddress == 0 ? newBytes == INITIAL_STACK_BYTES : address == stackAddress) {
      stackAddress = REALLOC.callFunction(address, newBytes + STACK_PADDING_BYTES);
      return stackAddress;
    }
    return REALLOC.callFunction(address, newBytes);
  }
}
