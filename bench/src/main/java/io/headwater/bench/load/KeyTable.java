package io.headwater.bench.load;

import io.headwater.workload.GameData;
import io.headwater.workload.WorkloadConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The histories of one stream's keys, each created at the first use of its key. */
final class KeyTable {
  private final GameData data;
  private final long initialMatchCount;
  private final int streamCount;
  private final int siteCount;
  private final List<@Nullable KeyHistory> profiles = new ArrayList<>();
  private final List<@Nullable KeyHistory> inventories = new ArrayList<>();
  private final List<@Nullable KeyHistory> matches = new ArrayList<>();

  KeyTable(GameData data, WorkloadConfig config, int streamCount, int siteCount) {
    this.data = data;
    this.streamCount = streamCount;
    this.siteCount = siteCount;
    initialMatchCount = config.getInitialMatchCount();
    int playerCount = Math.ceilDiv(config.playerCount(), streamCount);
    profiles.addAll(Collections.nCopies(playerCount, null));
    inventories.addAll(profiles);
    matches.addAll(Collections.nCopies(2 * playerCount, null));
  }

  GameData getData() {
    return data;
  }

  KeyHistory getHistory(KeyKind kind, long id) {
    int index = Math.toIntExact(id / streamCount);
    List<@Nullable KeyHistory> histories = selectHistories(kind);
    while (histories.size() <= index) {
      histories.add(null);
    }
    KeyHistory history = histories.get(index);
    if (history == null) {
      int version = getInitialVersion(kind, id);
      history =
          new KeyHistory(kind, id, siteCount, version, kind.computeValueHash(data, id, version));
      histories.set(index, history);
    }
    return history;
  }

  /** Returns the last version that was issued, without creating a history. */
  int getLatestVersion(KeyKind kind, long id) {
    KeyHistory history = findHistory(kind, id);
    return history == null ? getInitialVersion(kind, id) : history.getLatestVersion();
  }

  /**
   * Returns the version that all sites must hold after the load. That is the latest one, unless the
   * last writes failed: then {@code sourceHash} shows how many of them took effect.
   */
  int findFinalVersion(KeyKind kind, long id, long sourceHash) {
    KeyHistory history = findHistory(kind, id);
    int version =
        history == null
            ? KeyHistory.NO_VERSION
            : history.findVersion(sourceHash, history.getMaxShownVersion());
    return version == KeyHistory.NO_VERSION ? getLatestVersion(kind, id) : version;
  }

  /**
   * Adds the next version to {@code history} and returns the command that writes it. An {@code
   * HSET} repeats the fields of unacknowledged writes, so that the key is at one of its versions
   * even if one of those writes fails.
   */
  byte[][] issueNextVersion(KeyHistory history) {
    int version = history.getLatestVersion() + 1;
    int baseVersion = history.getMinVersion(KeyHistory.SOURCE_INDEX);
    byte[][] command = history.kind.buildWrite(data, history.id, baseVersion, version);
    long hash = KeyKind.hashWrittenValue(command);
    if (history.kind == KeyKind.INVENTORY) {
      byte[][] oldFields = data.buildChangedFields(history.id, version, baseVersion);
      hash += history.getHash(baseVersion) - ValueHashes.hashFields(Arrays.asList(oldFields));
    }
    history.appendVersion(hash);
    return command;
  }

  private @Nullable KeyHistory findHistory(KeyKind kind, long id) {
    int index = Math.toIntExact(id / streamCount);
    List<@Nullable KeyHistory> histories = selectHistories(kind);
    return index < histories.size() ? histories.get(index) : null;
  }

  private List<@Nullable KeyHistory> selectHistories(KeyKind kind) {
    return switch (kind) {
      case PROFILE -> profiles;
      case INVENTORY -> inventories;
      case MATCH -> matches;
    };
  }

  private int getInitialVersion(KeyKind kind, long id) {
    return kind == KeyKind.MATCH && id < initialMatchCount ? KeyKind.MATCH_PRESENT_VERSION : 0;
  }
}
