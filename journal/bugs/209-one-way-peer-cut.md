# Bug 209: a one-way cut between two nodes stopped replication

- **Found by** an independent model that tested faults inside a site.
- **Symptom.** While one sink node could not open connections to one other, a third of the partitions did not replicate.
- **Cause.** A gateway counted a partition as routable if it received its leader's announcements, which use connections of the other direction.
- **Fix.** A partition is also unroutable while the forwarding connection to its leader fails. The gateway retries that connection without traffic, so senders can return.
- **Test.** `HungNodeLagTest.replicatesWhileOneNodeCannotConnectToAPeer`

## A silent cut

- **Symptom.** After a silent cut between a gateway and a leader, the lag reached 5.0 to 6.3 s in 60 simulated seeds. The forwarding connection timed out
  after 2 s, and the search for a gateway and a new session followed.
- **Failed.** Counting that connection as failing after 0.75 s gave 1.8 to 5.0 s: of three gateways only one reaches all leaders, and the search is slow.
- **Fix.** Once an acknowledgement on that connection is 0.5 s late, the gateway hands the packets to a third node, which routes them by its own view.
  The sender need not move. Peer connections acknowledge every 125 ms instead of 250. A needless detour can reorder packets, which restarts their sessions.
- **Result.** 1.0 to 1.5 s in 60 seeds: `HungNodeLagTest.staysWithinTwoSecondsAfterASilentCutBetweenTwoSinkNodes`.
