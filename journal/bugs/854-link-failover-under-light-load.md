# Bug 854: nodes without links replicated nothing for 22 s under a light load

- **Found by** an independent model that tested [release 0.4.0](../measurements/independent-test-of-release-0.4.0.md).
- **Symptom.** Two of three nodes lose their links at 10,000 reads/s per node. Their partitions replicate nothing for 22 s instead of 6 s. With 105,000 reads/s in deep pipelines there is no delay.
- **Cause.** The [delay](../decisions/large-sites.md) protects the connected node from all leaders. It applied from 5,000 batches per second, which says nothing about that node's capacity.
- **Fix.** A loaded site moves the leaders at once if the CPU loads of a partition's replicas add up to at most 80% of the connected ones. Requests count as load too, not only batches. Heartbeats carry the CPU load from `cluster_version` 2; without it, the delay applies.
- **Test.** The third case of `PartialLinkFailureTest.delaysTheMoveToTheOnlyConnectedNodeOnlyIfItMaySaturate`. The former test's two cases remain.
- **Why the delay stays otherwise.** Only a leader can stream. If the connected nodes cannot carry all leaders, a move overloads the source's clients, and no move stops those partitions' replication.
  The first 15 s look the same whether the links are broken or an overloaded sink has dropped them, and a slow sink must not slow the source. Sending through another node's link would avoid the choice, but needs flow control between nodes, and is not built.
