# Bug 612: a second promotion undid a read of a synchronous key

- **Found by** an independent model that tested failover.
- **Symptom.** A `DEL` had an unknown outcome. The new source returned the value. After a second unforced promotion, the key was absent.
- **Cause.** The fork dropped the write, but only the new source knew that. The next promotion took the former source's higher position.
- **Why the simulation missed it.** `SynchronousWritesSurvive` checked that shown writes survive, but not that dropped ones stay dropped.
- **Fix.** A fork with a majority marks every slot group as unconfirmed, until one sink has it in the new epoch. A read moves its group's repair to the front.
  Of two sites, the promoted one has no sink, and hiding its keys would last as long as the outage. There the former source needs `--force` to continue unconfirmed writes without its successor.
  The first version refused reads between the fork and the start of the source's role, also in a plain switchover. An independent model found that; `switchoverRefusesNoReadAtItsTarget` failed before.
- **Rejected.** A promise cannot exclude the dropped writes: it precedes the fork, and the former source cannot take a write back without a donor.
- **Tests.** `SynchronousKeysTest.newSourceShowsAKeyOnlyOnceASinkHasItsFork` and `formerSourceOfTwoSitesNeedsForceToContinueAWriteThatItsSuccessorHasDropped`. `RemovedRuleTest` runs each without its rule, and the checker then fails it.
- **Cost.** After a change of source, reads of synchronous keys wait for the first acknowledgement of a sink, or for its repair of their group. They get `NOREPLICAS` if no sink is connected by then.
  A partition's answer has 8 more bytes while it has unconfirmed groups, from cluster version 2. So the rule for two sites starts at `upgrade finalize`.
