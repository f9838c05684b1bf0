package io.headwater.replication;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the differences between a source and a sink that no skipped change explains. */
public final class DivergenceLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceLog.class);

  private DivergenceLog() {}

  /** Returns the text with which every message about {@code partition} begins. */
  public static String formatPrefix(int partition) {
    return "partition=" + partition + " differs without a known gap";
  }

  static void logDivergence(int partition, String evidence) {
    LOGGER.warn("{}: {}; fullsync will repair it", formatPrefix(partition), evidence);
  }
}
