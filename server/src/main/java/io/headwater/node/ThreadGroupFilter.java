package io.headwater.node;

import java.io.OutputStream;
import java.io.PrintStream;

/** Passes bytes on, unless the writing thread belongs to a muted group. */
final class ThreadGroupFilter extends OutputStream {
  private final PrintStream target;
  private final ThreadGroup mutedGroup;

  private ThreadGroupFilter(PrintStream target, ThreadGroup mutedGroup) {
    this.target = target;
    this.mutedGroup = mutedGroup;
  }

  static PrintStream createStream(PrintStream target, ThreadGroup mutedGroup) {
    return new PrintStream(
        new ThreadGroupFilter(target, mutedGroup), /* autoFlush= */ true, target.charset());
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (!mutedGroup.parentOf(Thread.currentThread().getThreadGroup())) {
      target.write(bytes, offset, length);
    }
  }

  @Override
  public void flush() {
    target.flush();
  }
}
