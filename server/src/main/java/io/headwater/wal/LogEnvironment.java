package io.headwater.wal;

import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import java.util.concurrent.Executor;

/**
 * The disk, time and threads of a log.
 *
 * @param disk a directory that holds nothing but the log
 * @param consensusScheduler owns the log and the Raft groups; never blocks
 * @param syncScheduler writes and syncs the log, and should run nothing else
 * @param ioExecutor runs blocking reads of old entries, and zero-fills segments; it may have
 *     several threads
 */
public record LogEnvironment(
    Disk disk,
    HighWaterMark highWaterMark,
    Clock clock,
    Scheduler consensusScheduler,
    Scheduler syncScheduler,
    Executor ioExecutor) {}
