# A leader without a link stopped its partitions' replication

- **Found by** a model that read the leadership code, and reproduced in the simulation.
- **Symptom.** One node lost only its link to another site. Its partitions did not replicate until the link returned, at a source and at a sink alike.
- **Cause.** Links played no part in the choice of leaders.
- **Fix.** Each node announces the needed sites that it cannot reach. A leader hands over to a replica that has had more of these links for 3 s and lacks none of the leader's.
  A partition does not return to a preferred leader with fewer links. A cut of the whole site moves nothing.
- **Test.** `PartialLinkFailureTest.movesLeadershipOffANodeWhileItLacksItsLink`
- **Cost.** One list in the announcement. A silent cut still gives about 6 s of lag.
- **Limit.** One leader serves all sinks, so a sink stays behind if no replica reaches all of them.
