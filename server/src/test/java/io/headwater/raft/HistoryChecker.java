package io.headwater.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.raft.StateMachine.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The one committed history of a group, against which every replica's observations are checked. */
final class HistoryChecker {
  private final List<Entry> entries = new ArrayList<>();
  private final List<Long> stateHashes = new ArrayList<>(List.of(0L));
  private final Map<Long, Integer> leaderByTerm = new HashMap<>();

  static long hashEntry(long stateHash, Entry entry) {
    return stateHash * 1_000_003 + Arrays.hashCode(entry.payload()) + entry.position().term();
  }

  long getLastIndex() {
    return entries.size();
  }

  /** Accepts the loss of the entries after {@code index}, as an operator's override does. */
  void discardEntriesAfter(int index) {
    entries.subList(index, entries.size()).clear();
    stateHashes.subList(index + 1, stateHashes.size()).clear();
    leaderByTerm.clear();
  }

  /** Log matching and durability: an index that was applied anywhere never changes. */
  void checkApplied(Entry entry) {
    int index = (int) entry.position().index();
    if (index == entries.size() + 1) {
      entries.add(entry);
      stateHashes.add(hashEntry(stateHashes.getLast(), entry));
    }
    assertEquals(entries.get(index - 1).position(), entry.position(), "committed entry changed");
    assertArrayEquals(entries.get(index - 1).payload(), entry.payload(), "committed entry changed");
  }

  void checkState(LogPosition position, long stateHash) {
    assertEquals(stateHashes.get((int) position.index()), stateHash, "state at " + position);
  }

  /** Election safety, and completeness of the leader's state for all earlier terms. */
  void checkLeadership(int nodeId, long term, LogPosition applied) {
    assertEquals(null, leaderByTerm.put(term, nodeId), "second leadership in term " + term);
    assertEquals(term, applied.term(), "the leader has not applied an entry of its term");
  }

  /** Linearizability: {@code minIndex} is {@link #getLastIndex} from before the request. */
  void checkReadIndex(long minIndex, long readIndex) {
    assertTrue(
        readIndex >= minIndex, "readIndex=" + readIndex + " is below applied index " + minIndex);
  }
}
