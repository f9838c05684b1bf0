package io.headwater.storage;

import org.jspecify.annotations.Nullable;

/**
 * The condition of a node's storage.
 *
 * @param writeFailure the error for which some partition's writes wait, or null
 * @param diskFull whether some partition's writes wait because of a full disk or an exceeded quota
 * @param corruptFile whether a replica has a corrupt file and awaits its replacement
 * @param fileBytes the size of the data files, including those that only snapshots retain
 * @param compactionDebtBytes the estimated bytes that overdue compactions must rewrite
 * @param compactionPressure the highest ratio of sorted runs to the number that throttles writes
 * @param writeStallSeconds the total time that writers have waited since the process started
 * @param maxReplicaCount the number of replicas for which the limit on open files suffices
 */
public record StoreStatus(
    @Nullable String writeFailure,
    boolean diskFull,
    boolean corruptFile,
    long fileBytes,
    long compactionDebtBytes,
    double compactionPressure,
    double writeStallSeconds,
    int maxReplicaCount) {}
