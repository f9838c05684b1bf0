package io.headwater.replication.fullsync;

/**
 * One comparison of a partition with a sink.
 *
 * @param knownGap whether the sink was known to lack changes at the compared position. A divergence
 *     that a fullsync of the current session has found is not a known gap.
 */
public record VerifyResult(boolean equal, boolean knownGap) {}
