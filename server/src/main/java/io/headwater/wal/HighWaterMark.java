package io.headwater.wal;

import org.jspecify.annotations.Nullable;

/**
 * The end of the synced log, kept outside the data directory. It proves after a process restart
 * that the directory was not replaced by an older copy. An implementation may lose the mark at any
 * time, but returns an older one only as a lower bound. Used by one thread at a time.
 */
public interface HighWaterMark {
  /**
   * A position in the log.
   *
   * @param runId the random identifier of the process run that wrote {@code location}
   * @param lowerBound whether the log may have been synced further. Such a mark can only show that
   *     a log is an older copy.
   */
  record Mark(long runId, long location, boolean lowerBound) {
    public Mark(long runId, long location) {
      this(runId, location, /* lowerBound= */ false);
    }
  }

  @Nullable Mark loadMark();

  void storeMark(Mark mark);

  /**
   * Assigns the mark to the node {@code nodeId} of the site {@code siteId}, and invalidates the
   * marks of that node's other directories, which become outdated. May run concurrently with {@link
   * #storeMark}.
   */
  void assignOwner(long siteId, int nodeId);
}
