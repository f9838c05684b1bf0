package io.headwater.partition.read;

import io.headwater.keyspace.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds back the results of reads until the round that began after them has ended. Thread-safe. */
final class UnconfirmedReads {
  private final List<Operation> waitingOperations = new ArrayList<>();
  private @Nullable Consumer<Operation> completion;

  /** Adds an executed {@code operation}, or completes it if the round has ended. */
  void addOperation(Operation operation) {
    Consumer<Operation> knownCompletion;
    synchronized (this) {
      knownCompletion = completion;
      if (knownCompletion == null) {
        waitingOperations.add(operation);
        return;
      }
    }
    knownCompletion.accept(operation);
  }

  /** Passes all operations, later ones included, to {@code roundCompletion}. Call it once. */
  void endRound(Consumer<Operation> roundCompletion) {
    synchronized (this) {
      completion = roundCompletion;
    }
    waitingOperations.forEach(roundCompletion);
    // The round's slow reads keep this object reachable.
    waitingOperations.clear();
  }
}
