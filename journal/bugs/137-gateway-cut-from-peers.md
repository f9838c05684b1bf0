# Bug 137: a node cut off from its own site stopped replication

- **Found by** an independent model that tested one site and its links.
- **Symptom.** With one node's peer connections cut and its link port reachable, the sink lacked 16 of 60 writes after 45 s.
- **Cause.** A gateway acknowledged packets that it could not route, and a sender left its gateway only if that was silent.
- **Fix.** A gateway reports how many partitions have had no leader known to it for 2 s. A sender then tries the others, and moves to one with fewer.
  Refusing connections instead would have made a site without a majority look unreachable, which `promote` takes as permission to skip the drain.
- **Test.** `LinkHubTest.leavesAGatewayThatReachesNoLeaderUntilItDoesAgain`
- **Cost.** While a partition has no leader, each sender opens a trial connection per dialing period.
