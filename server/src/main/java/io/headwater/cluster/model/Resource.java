package io.headwater.cluster.model;

import java.util.Locale;

/** What a node's requests wait for. A slow resource also delays the probes of later ones. */
public enum Resource {
  /** Its delay is the time that a hypervisor withholds, per second of each CPU. */
  CPU_STEAL,
  /** Its delay is the compaction pressure, which throttles writes from 1. */
  COMPACTION,
  DISK_READ,
  CPU,
  /** The wait of a task for the threads that run requests. */
  TASK_QUEUE,
  DISK_SYNC,
  NETWORK;

  /** Returns the name that {@code status} and the metrics use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
