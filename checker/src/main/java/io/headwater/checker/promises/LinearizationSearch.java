package io.headwater.checker.promises;

import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the operations on one key are linearizable, by just-in-time linearization: it
 * keeps every reachable configuration, and orders operations only when one of them returns.
 *
 * <p>A write with an unknown outcome may take effect at any later time, or never. Three reductions
 * keep that tractable without changing the answer. One whose token a reply contains took effect
 * before that reply, unless another source may have run it. Those that no reply mentions are
 * interchangeable, so only the earliest unused one of a group is tried. A configuration is dropped
 * if an otherwise equal one has used a subset of its unknown writes.
 */
final class LinearizationSearch {
  /** An operation that must take effect by {@code deadlineMicros}. */
  private record Call(Operation operation, long deadlineMicros) {}

  /** The key's content, and the slots of the pending calls that have already taken effect. */
  private record Configuration(KeyModel model, BitSet linearizedSlots) {}

  private record Candidate(Configuration configuration, BitSet usedWrites) {}

  private final long clockToleranceMicros;
  private final List<Call> calls = new ArrayList<>();
  private final List<Operation> optionalWrites = new ArrayList<>();
  private final Map<List<Object>, List<Integer>> optionalWriteGroups = new LinkedHashMap<>();
  private final Map<Integer, Call> pendingCalls = new TreeMap<>();

  /** The neighbors of the list elements in replies. */
  private final Map<String, String> successors = new HashMap<>();

  private final Map<String, String> predecessors = new HashMap<>();

  /** {@code operations} have succeeded or may have written, and are in the order of completion. */
  LinearizationSearch(List<Operation> operations, long clockToleranceMicros) {
    this.clockToleranceMicros = clockToleranceMicros;
    Map<String, Long> observationMicros = new HashMap<>();
    Set<String> comparedTokens = new HashSet<>();
    addNeighborsOfAppends(operations);
    for (Operation operation : operations) {
      comparedTokens.add(operation.expected());
      if (operation.hasObservedState()) {
        Operation.splitState(operation.result())
            .forEach(token -> observationMicros.putIfAbsent(token, operation.endMicros()));
        List<String> tokens = Operation.splitState(operation.result());
        for (int index = 1; index < tokens.size(); index++) {
          addNeighbors(tokens.get(index - 1), tokens.get(index));
        }
      }
    }
    for (Operation operation :
        operations.stream().sorted(Comparator.comparingLong(Operation::startMicros)).toList()) {
      Long observedMicros =
          operation.action() == Action.RESTORE ? null : observationMicros.get(operation.argument());
      if (operation.hasSucceeded()) {
        calls.add(new Call(operation, operation.endMicros()));
      } else if (observedMicros != null
          && !operation.error().equals(ForwardedWrites.AMBIGUOUS_SOURCE)) {
        long deadlineMicros = Math.max(observedMicros, operation.startMicros());
        calls.add(
            new Call(copyWrite(operation, operation.argument(), deadlineMicros), deadlineMicros));
      } else {
        String token =
            operation.argument().isEmpty()
                    || operation.action() == Action.RESTORE
                    || observedMicros != null
                    || comparedTokens.contains(operation.argument())
                ? operation.argument()
                : KeyModel.UNOBSERVED;
        optionalWriteGroups
            .computeIfAbsent(
                List.of(operation.action(), token, operation.expected()), _ -> new ArrayList<>())
            .add(optionalWrites.size());
        optionalWrites.add(copyWrite(operation, token, Timeline.MAX_MICROS));
      }
    }
  }

  /**
   * Returns the first operation that no linearization from {@code initialValue} explains, or null.
   */
  @Nullable Operation findUnexplainedOperation(String initialValue) {
    List<Candidate> candidates =
        List.of(
            new Candidate(
                new Configuration(KeyModel.createPersistent(initialValue), new BitSet()),
                new BitSet()));
    var unstartedCalls = new ArrayDeque<>(calls);
    var occupiedSlots = new BitSet();
    var slots = new IdentityHashMap<Call, Integer>();
    for (Call call :
        calls.stream().sorted(Comparator.comparingLong(Call::deadlineMicros)).toList()) {
      while (!unstartedCalls.isEmpty()
          && unstartedCalls.getFirst().operation().startMicros() <= call.deadlineMicros()) {
        int slot = occupiedSlots.nextClearBit(0);
        occupiedSlots.set(slot);
        slots.put(unstartedCalls.getFirst(), slot);
        pendingCalls.put(slot, unstartedCalls.removeFirst());
      }
      int slot = Objects.requireNonNull(slots.remove(call));
      candidates = linearizeCall(candidates, slot, call.deadlineMicros());
      if (candidates.isEmpty()) {
        return call.operation();
      }
      occupiedSlots.clear(slot);
      pendingCalls.remove(slot);
    }
    return null;
  }

  /**
   * Returns the candidates in which the call in {@code slot} has taken effect, with that slot
   * freed.
   */
  private List<Candidate> linearizeCall(List<Candidate> candidates, int slot, long nowMicros) {
    Map<Configuration, List<BitSet>> visited = new HashMap<>();
    Map<Configuration, List<BitSet>> finished = new HashMap<>();
    var queue = new ArrayDeque<>(candidates);
    while (!queue.isEmpty()) {
      Candidate candidate = queue.removeFirst();
      KeyModel model = candidate.configuration().model();
      BitSet linearizedSlots = linearizeReads(candidate.configuration());
      if (linearizedSlots.get(slot)) {
        linearizedSlots.clear(slot);
        addUndominated(finished, new Configuration(model, linearizedSlots), candidate.usedWrites());
      } else if (addUndominated(
          visited, new Configuration(model, linearizedSlots), candidate.usedWrites())) {
        addSuccessors(queue, model, linearizedSlots, candidate.usedWrites(), nowMicros);
      }
    }
    return finished.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().stream()
                    .map(usedWrites -> new Candidate(entry.getKey(), usedWrites)))
        .toList();
  }

  /** A read that is legal now and changes nothing never needs to be delayed. */
  private BitSet linearizeReads(Configuration configuration) {
    var linearizedSlots = (BitSet) configuration.linearizedSlots().clone();
    pendingCalls.forEach(
        (slot, call) -> {
          if (!call.operation().mayHaveWritten()
              && configuration
                  .model()
                  .equals(
                      configuration
                          .model()
                          .applyOperation(call.operation(), clockToleranceMicros))) {
            linearizedSlots.set(slot);
          }
        });
    return linearizedSlots;
  }

  private void addSuccessors(
      ArrayDeque<Candidate> queue,
      KeyModel model,
      BitSet linearizedSlots,
      BitSet usedWrites,
      long nowMicros) {
    if (nowMicros >= model.minExpiryMicros()) {
      queue.add(new Candidate(new Configuration(model.applyExpiry(), linearizedSlots), usedWrites));
    }
    pendingCalls.forEach(
        (slot, call) -> {
          KeyModel next =
              linearizedSlots.get(slot) ? null : applyOperation(model, call.operation());
          if (next != null) {
            queue.add(
                new Candidate(
                    new Configuration(next, copyWithBit(linearizedSlots, slot)), usedWrites));
          }
        });
    for (List<Integer> group : optionalWriteGroups.values()) {
      int index = group.stream().filter(member -> !usedWrites.get(member)).findFirst().orElse(-1);
      KeyModel next =
          index < 0 || optionalWrites.get(index).startMicros() > nowMicros
              ? null
              : applyOperation(model, optionalWrites.get(index));
      if (next != null) {
        queue.add(
            new Candidate(
                new Configuration(next, linearizedSlots), copyWithBit(usedWrites, index)));
      }
    }
  }

  /**
   * Adds the pair unless {@code table} has the configuration with a subset of {@code usedWrites}.
   */
  private static boolean addUndominated(
      Map<Configuration, List<BitSet>> table, Configuration configuration, BitSet usedWrites) {
    List<BitSet> alternatives = table.computeIfAbsent(configuration, _ -> new ArrayList<>());
    if (alternatives.stream().anyMatch(alternative -> isSubset(alternative, usedWrites))) {
      return false;
    }
    alternatives.removeIf(alternative -> isSubset(usedWrites, alternative));
    return alternatives.add(usedWrites);
  }

  /** Lists only grow, so an append that contradicts the order in any reply is rejected at once. */
  private @Nullable KeyModel applyOperation(KeyModel model, Operation operation) {
    String lastToken = model.value().substring(model.value().lastIndexOf(',') + 1);
    String token = operation.argument();
    boolean contradicted =
        operation.action() == Action.APPEND
            && !lastToken.equals(KeyModel.INHERITED)
            && !(successors.getOrDefault(lastToken, token).equals(token)
                && predecessors.getOrDefault(token, lastToken).equals(lastToken));
    return contradicted ? null : model.applyOperation(operation, clockToleranceMicros);
  }

  /** The reply to an append is the list's new length. */
  private void addNeighborsOfAppends(List<Operation> operations) {
    Map<String, String> tokensByLength = new HashMap<>();
    operations.stream()
        .filter(
            append ->
                append.hasSucceeded()
                    && append.action() == Action.APPEND
                    && append.result().matches("\\d{1,9}"))
        .forEach(append -> tokensByLength.put(append.result(), append.argument()));
    tokensByLength.forEach(
        (length, token) -> {
          String next = tokensByLength.get(Integer.toString(Integer.parseInt(length) + 1));
          if (next != null) {
            addNeighbors(token, next);
          }
        });
  }

  private void addNeighbors(String token, String nextToken) {
    successors.put(token, nextToken);
    predecessors.put(nextToken, token);
  }

  private static boolean isSubset(BitSet subset, BitSet superset) {
    return subset.stream().allMatch(superset::get);
  }

  private static BitSet copyWithBit(BitSet bits, int index) {
    var copy = (BitSet) bits.clone();
    copy.set(index);
    return copy;
  }

  private static Operation copyWrite(Operation write, String token, long endMicros) {
    return new Operation(
        write.site(),
        write.node(),
        write.key(),
        write.action(),
        token,
        write.expected(),
        write.outcome(),
        write.result(),
        write.error(),
        write.startMicros(),
        endMicros);
  }
}
