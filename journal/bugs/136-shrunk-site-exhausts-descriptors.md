# Bug 136: the nodes of a shrunk site ran out of descriptors

- **Found by** an independent model that tested disk faults.
- **Symptom.** After `node remove` had doubled their replicas, two of three nodes halted with `Too many open files`.
- **Cause.** Each database's share of descriptors came from the replica count that the configuration file implies.
- **Fix.** The share follows the number of open databases. It cannot fall below 20, so `node remove` asks the remaining nodes and refuses a plan that exceeds their limit.
  The metadata leader also asks the target before each move, which covers the replicas of a dead node.
- **Test.** `RocksEngineTest.databasesBeyondTheExpectedNumberShareTheSameDescriptors`, `MembershipTest.removalIsRefusedIfARemainingNodeLacksDescriptors` and `replicasOfDeadNodeAreRecreatedOnlyWithinTheLimitOnOpenFiles`
- **Cost.** One round of calls before a removal or a move. A replica whose planned node is at its limit waits, with a warning in the log, for a higher limit or another node.
