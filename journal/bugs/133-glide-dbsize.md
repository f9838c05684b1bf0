# Bug 133: GLIDE's `dbsize` was too low after a restart

- **Found by** an independent model that tested client libraries.
- **Symptom.** It returned 673 of 1,000 for 1 to 2.5 s.
- **Cause.** A node counts the partitions that it leads, and GLIDE omits a node until it has reconnected to it. Its debug log
  disproved the first guess, an outdated topology, although that would have the same effect for longer.
- **Fix.** For 80 s after another node has begun to lead (`OwnerHistory`), `DBSIZE` fails with `TRYAGAIN` on older connections of GLIDE.
  The original case then gave only 1,000 or that error.
- **Rejected.** The other nodes could count for the returned one at first. The later handover would make sums wrong at a time without any fault.
- **Test.** `RoutingTest.refusesDbsizeToGlideWhileItMayOmitAReturnedNode`
- **Cost.** Those 80 s without `dbsize`. As in Valkey, a sum over nodes is no snapshot: it is wrong if a partition moves between two replies,
  or if another library's list of nodes is outdated.

## The same mistake in scans

By reading, `ScanScope` released an empty partition at once. A client that did not yet know its returned leader then missed the keys
written since. Such a partition is now probed only after those 80 s (`ScanScopeTest.coversAnEmptyPartitionUntilClientsKnowItsReturnedLeader`).
