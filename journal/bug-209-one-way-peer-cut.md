# Bug 209: a one-way cut between two nodes stopped replication

- **Found by** an independent model that tested faults inside a site.
- **Symptom.** While one sink node could not open connections to one other, a third of the partitions did not replicate.
- **Cause.** A gateway counted a partition as routable if it received its leader's announcements, which use connections of the other direction.
- **Fix.** A partition is also unroutable while the forwarding connection to its leader fails. The gateway retries that connection without traffic, so senders can return.
- **Test.** `HungNodeLagTest.replicatesWhileOneNodeCannotConnectToAPeer`
- **Limit, by reasoning.** A silent cut between two nodes is detected by the connection's timeout of 2 s, so the lag exceeds 2 s once.
