package io.headwater.simulation.sites;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 3, without the order of the product's versions. Once a site has shown a payload and then
 * another state, it never shows that payload again, or one that clients had replaced by it.
 */
final class NoReplacedValueReturns {
  /** What one site has shown of one key. A payload is identified by its write identifier. */
  private static final class ShownPayloads {
    int currentId = -1;

    /** Whether the site, as a source, made the last change of the payload. */
    boolean ownChange;

    final Set<Integer> replacedIds = new HashSet<>();
    final Set<SourceWrite> repetitions = new HashSet<>();
  }

  private final CommitHistory history;
  private final Map<KeyHistory.Timeline, ShownPayloads> shownPayloads = new HashMap<>();

  NoReplacedValueReturns(CommitHistory history) {
    this.history = history;
  }

  /** {@code state} has become readable. */
  void checkShownState(Site site, KeyHistory key, KeyHistory.State state) {
    ShownPayloads shown =
        shownPayloads.computeIfAbsent(key.getTimeline(site), _ -> new ShownPayloads());
    int writeId = Values.getWriteId(state.record);
    if (writeId == shown.currentId) {
      return;
    }
    int replacedId = shown.currentId;
    while (replacedId >= 0 && shown.replacedIds.add(replacedId)) {
      ClientOperation operation = history.durability.operations.get(replacedId);
      replacedId = Values.getWriteId(operation.readRecords[operation.keys.indexOf(key)]);
    }
    if (shown.replacedIds.contains(writeId) && !consumeRepetition(shown, state.write)) {
      history.log.reportViolation(
          NoReplacedValueReturns.class,
          "%s went back to the replaced payload of %s".formatted(site, state.write));
    }
    shown.currentId = writeId;
    shown.ownChange = state.write != null && state.write.site.equals(site);
  }

  /** {@code site} has finished rejoining, which may take an {@code exempt} key back. */
  void checkRejoinedKey(Site site, KeyHistory key, boolean exempt) {
    KeyHistory.Timeline timeline = key.getTimeline(site);
    shownPayloads.computeIfPresent(
        timeline, (_, shown) -> exempt || shown.ownChange ? null : shown);
    checkShownState(site, key, timeline.states.getLast());
  }

  /** Each repetition by {@code lost-writes apply} permits one return of its payload at a site. */
  private static boolean consumeRepetition(ShownPayloads shown, SourceWrite shownWrite) {
    int writeId = Values.getWriteId(shownWrite.record);
    return shown.repetitions.addAll(
        shownWrite.key.writes.stream()
            .filter(write -> write.repeated && Values.getWriteId(write.record) == writeId)
            .filter(write -> !write.version.isAfter(shownWrite.version))
            .toList());
  }
}
