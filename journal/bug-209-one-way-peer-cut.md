# Bug 209: a one-way cut between two nodes stopped replication

- **Found by** an independent model that tested faults inside a site.
- **Symptom.** While one sink node could not open connections to one other, a third of the partitions did not replicate.
- **Cause.** A gateway counted a partition as routable if it received its leader's announcements, which use connections of the other direction.
- **Fix.** A partition is also unroutable while the forwarding connection to its leader fails. The gateway retries that connection without traffic, so senders can return.
- **Test.** `HungNodeLagTest.replicatesWhileOneNodeCannotConnectToAPeer`
- **Open.** After a silent cut between a gateway and a leader, the lag reaches 5.0 to 6.3 s once, in 60 simulated seeds. The forwarding connection times out after 2 s, and the search for a gateway and a new session follow.
  Counting that connection as failing after 0.75 s gave 1.8 to 5.0 s. That misses the bound too and could move gateways on busy hosts, so it was not kept.
  Expected failure: `HungNodeLagTest.staysWithinTwoSecondsAfterASilentCutBetweenTwoSinkNodes`.
