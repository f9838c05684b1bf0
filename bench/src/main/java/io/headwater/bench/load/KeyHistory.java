package io.headwater.bench.load;

import java.net.InetSocketAddress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The hash of every version of one key that was issued, and the lowest version that each site may
 * still return. A lookup scans upwards from that version, so its amortized cost is constant even
 * for a key that is a million versions behind at a sink.
 */
final class KeyHistory {
  static final int SOURCE_INDEX = 0;
  static final int NO_VERSION = -1;

  final KeyKind kind;
  final long id;

  /** The node that has writes of this key in flight, if {@link #writesInFlight} is above 0. */
  @Nullable InetSocketAddress writeNode;

  int writesInFlight;

  /** Writes that timed out on a connection that the node has not closed yet. */
  int timedOutWriteCount;

  private final int[] minVersions;
  private long[] hashes;
  private int latestVersion;

  /** Versions below {@code initialVersion} are absent. */
  KeyHistory(KeyKind kind, long id, int siteCount, int initialVersion, long initialHash) {
    this.kind = kind;
    this.id = id;
    minVersions = new int[siteCount];
    Arrays.fill(minVersions, initialVersion);
    hashes = new long[initialVersion + 1];
    hashes[initialVersion] = initialHash;
    latestVersion = initialVersion;
  }

  int getLatestVersion() {
    return latestVersion;
  }

  long getHash(int version) {
    return hashes[version];
  }

  void appendVersion(long hash) {
    if (++latestVersion == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * latestVersion);
    }
    hashes[latestVersion] = hash;
  }

  int getMinVersion(int siteIndex) {
    return minVersions[siteIndex];
  }

  /** Returns the highest version that any site has acknowledged or returned. */
  int getMaxShownVersion() {
    return Arrays.stream(minVersions).max().orElseThrow();
  }

  /** Records that the site has acknowledged or returned {@code version}. */
  void raiseMinVersion(int siteIndex, int version) {
    minVersions[siteIndex] = Math.max(minVersions[siteIndex], version);
  }

  /** Returns the lowest version from {@code minVersion} with {@code hash}, or NO_VERSION. */
  int findVersion(long hash, int minVersion) {
    for (int version = minVersion; version <= latestVersion; version++) {
      if (hashes[version] == hash) {
        return version;
      }
    }
    return NO_VERSION;
  }

  /**
   * Returns whether the site has shown {@code version} or a later one. A key that was created and
   * deleted since the site last showed it as absent counts as current.
   */
  boolean hasShownVersion(int siteIndex, int version) {
    int shownVersion = minVersions[siteIndex];
    return shownVersion >= version || hashes[shownVersion] == hashes[latestVersion];
  }
}
