# Bug 631: a slow node kept its leaders

- **Found by** an independent model that saturated a site with more data than cache.
- **Symptom.** A node with disk reads of 30 ms was still `up` after 75 s.
- **Causes and fixes.**

  | What excused the delay | Now |
  |---|---|
  | One leader above the even count, even with few requests | Only together with more requests than the mean |
  | A new leader in the last 60 s, with data beyond memory; each election renewed this | Only until the delay has lasted 90 s |
  | With one peer left, round trips counted as 0, so leaders returned to a node with a slow network | A node that is degraded for its network keeps measuring that peer |

- **Failed attempt.** A fixed pause between two exemptions blamed disks that were only cold.
- **Tests.** `LoadBalanceTest.extraLeadersWithFewRequestsDoNotExcuseASlowDisk` and `repeatedElectionsDoNotExcuseASlowDiskForEver`; `SlowNodeTest.outageOfAPeerReturnsNoLeaderToANodeWhoseNetworkIsStillSlow`.
- **Cost.** None measured.
