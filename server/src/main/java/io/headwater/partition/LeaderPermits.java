package io.headwater.partition;

/** The kinds of work that would delay a node's clients if all its leaders did them at once. */
public final class LeaderPermits {
  final LeaderPermit expiryBacklog = new LeaderPermit();
  final LeaderPermit purgeBacklog = new LeaderPermit();
  final LeaderPermit largeOperation = new LeaderPermit();
  final LargeReads largeReads = new LargeReads();
}
