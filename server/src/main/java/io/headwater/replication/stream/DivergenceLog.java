package io.headwater.replication.stream;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the differences between a source and a sink that no skipped change explains. */
public final class DivergenceLog {
  /** A part of every message, which the promise check searches for. */
  public static final String MARKER = "differs without a known gap";

  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceLog.class);

  private DivergenceLog() {}

  public static void logDivergence(int partition, String evidence) {
    LOGGER.warn("partition={} {}: {}; fullsync will repair it", partition, MARKER, evidence);
  }
}
