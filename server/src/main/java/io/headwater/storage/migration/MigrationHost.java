package io.headwater.storage.migration;

import org.jspecify.annotations.Nullable;

/** What the migration of a store needs from its node. Called by the thread that opens the store. */
public interface MigrationHost {
  /** Returns the group whose header {@link #isReplicated} needs. */
  int getMetadataGroupId();

  /** Returns whether other nodes have copies, so that a damaged partition may open empty. */
  boolean isReplicated(byte @Nullable [] metadataHeader);

  /** Returns the disk space that must stay free. */
  default long getMinFreeBytes() {
    return 0;
  }

  /** Called once, and only if the store has a database of an earlier format. */
  default void onMigrationStarted(MigrationProgress progress) {}

  /** Called before the first change. Until then, the previous release can still open the store. */
  default void excludeEarlierReleases() {}

  /** Returns whether {@link #excludeEarlierReleases} was called, in this or an earlier run. */
  default boolean areEarlierReleasesExcluded() {
    return false;
  }
}
