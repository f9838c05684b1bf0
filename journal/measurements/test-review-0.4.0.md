# Review of the tests that 0.4.0 changed or deleted

A model that wrote none of the changes compared the tests and checkers with those of 0.3.0. The question was whether each promise is checked as strictly as before.
The method was a list of all removed test methods, and the diffs of the checkers and of the takeover, restore and lost-write tests. For the client port, link, storage and log, only hunks that removed an assertion or a limit were read.

## Weaker than before, and corrected

| Change | Effect | Correction |
|---|---|---|
| `LossWindowTest.windowCoversARivalThatWasWipedAndRefilled` was deleted. | It hid the return of bug 1. A member was promoted by force, acknowledged a write and came back empty. The report then said `lossless` and named no site. | Such a site stays in `unanswered_sites`. `ReturningSiteTest.rivalThatReturnsWithoutItsDisksStaysUnanswered` failed before that. |
| `LossWithinReportedWindow` never required a window for an epoch without a majority. | It hid a race: 0.2 s after the rival had answered, the report had neither its window nor its name (seed 100000241). | The checker requires the window once an intact member has answered. A site stays listed until it has caught up. |
| `NoSilentLoss` excused any delete without a tombstone in a run with `--force`. | A site's own unreplicated delete no longer had to be listed. | It is required again. |
| Tests of adoption were deleted together with scenarios that check promises. | Nothing checked that `apply` at a returning sink keeps a write of equal bytes, an empty `SUNIONSTORE`, or a removal before a further change of source. The same held for `WAIT` after a write that changed nothing, a rival's `FLUSHALL`, the reset of a former source, an open window at a site that joins later, and bug 217. | `ReturningSiteTest`. These cases passed at once, and were not seen failing. |
| `SourceDrainTest.switchoverAfterASilentCutIsCancelled` allowed 4 s instead of 3 s. | The limit bounded the pause of writes. | The test now requires that a write succeeds meanwhile. |
| The expected failure of bug 362 was deleted. | The warning that replaces it had no test. | It has one. |

## Weaker than before, by design

| Change | Why it is accepted |
|---|---|
| A missing member no longer widens `loss_window` or keeps `source_fenced` false. | `unanswered_sites` names it. A script that reads only `loss_window` misses the writes of such a rival until that site returns. `check` treats no window as final while the list has a site. |
| A restore continues a former source's lost writes in groups of which no later state survives. | The tests assert the exact state, and no transaction is split. |
| A forced promotion replaces a source that still streams, and a sink's lead is quarantined instead of merged. | The tests require `DIVERGED` and the listed write, and that the unforced command is refused. |
| `sink reset --force` lists nothing at a former source. A recreated source does not list the delete of an absent key. | The unforced reset is refused, and that delete changed no record. |
| `SingleWritableSite` and `Convergence` let the operator run commands. | Each needs an event that explains it. |
| The simulation empties a site beside other empty sites only if a member that was never removed or added has the data. | Otherwise the last member's data could be lost. The condition is wider than necessary: it also excludes a site that was added again. |
| Promise 3 is not checked for an emptied site after a rollback of a source's disks, or after it has followed a removed source. | Rows 7a and 7b of the exemptions: no remaining disk records what it has served. |
| `FullsyncProgressTest` expects 3 keys sent instead of 2. | A ratification discards an unpublished repair. This is a cost, not a promise. |

## Stricter than before

`ExactGroups` compares every replica's records with a state of the source, and the checkers of promise 3 compare by ancestry instead of by version.
The exemptions for reported conflicts are gone; [the remaining ones](../decisions/checker-exemptions.md) have proofs. No existing fixture was changed.

## Former expected failures and known-issue scripts

| Bugs | Now |
|---|---|
| 4, 7, 13, 27, 115, 172, 216, 217, 273, 304, 305, 320, 331, 350, 363, 370, 371, 424, 430, 431, 442, 451, 453, 454, 455, 484, 485, 486, 10 | Passing tests. Where the promotion was forced, they expect a refusal of the key or site instead of its value. 370 needs `promote --force`. |
| 43, 155, 362, 440 | Limits with a proof, and a passing test of the stated behavior |
| 5, 8, 9, 12, 17, 85, 228 | Limits with a proof, which keep their expected failure |
| 369, 360 | The evidence rows and the time of agreement are deleted. `EarlierStateTest` checks that an upgraded sink keeps the time of its last mark; no scenario promotes such a sink after a `sink add`. |
| 25, 31, 132, 208, 209 | Still known issues |

## Second review: `e9821a99` to `df6e8320`

The range changes 93 existing test files, renames one and deletes one (2,027 lines added, 695 removed). No fixture changed.
A model that wrote none of the changes read every hunk. It ran two tests, and no seeds. It found no change that hides a known loss, and had six objections.

| Objection | Result |
|---|---|
| The commits that corrected nine false alarms left [the exemptions](../decisions/checker-exemptions.md) without their proofs. | Added. |
| `LagNeverUnderstated` exempted an intact sink after a rollback of its last source, even if the sink had promised the epoch before that. | Narrowed to a promise after the rollback. It records only the sink's last promise. |
| `NoSilentLoss` accepts a listed write that is not lost if it precedes the rollback of its source. The stated reason covered only writes after the copy of the disks. | Kept, with the proof of row 13a: stored confirmations can trail the stored writes. |
| `SourceDrainTest.sinkThatIsFarBehindAReachableSourceNeedsForce` allowed 16 s instead of 4 s, and `AvailableSource` exempts a running `promote`. Neither would have noticed writes that stop during that wait. | The test checks `acceptingWrites` every 0.1 s. The server passed at once. |
| `RecoveryRunbook` accepted a `sink reset` after a reset and a loss of disks in either order. | The loss must follow the reset. |
| A test of `WAIT` in `ForwardedWritesTest` no longer reached its case, because an unreachable added sink does not become a member, even with `--force`. | Renamed. Only `ForwardingTest`, with a mock source, covers a member that is added after a confirmation. |

These changes are weaker than before, and accepted:

| Change | Why |
|---|---|
| `CatchUpScenario` and `FullsyncCostTest` look for a live write in the sink's store, instead of reading it as a client. | During a fullsync, reads see a slot group only after its repair. The changelog says so. Their limits of 1 and 2 s no longer bound what a client sees. |
| Seven restore scenarios run `sink reset` before they converge. | They assert that `status` asks for it, and keep their assertions of values. |
| A slot group is merged at 30 to 70% of overwritten data, instead of a database at 30 to 50%. | The configuration page states the range. |
| The rate limiter's slow latencies are 7 and 50 ms, instead of 5 to 6 and 40 ms. | The threshold changed for idle resources. A new test covers 5 ms with and without saturation. |
| `LongHistoryTest` measures 600 writes instead of 50, and `LargeOperationTest` first runs 1 s of simulated time. | Both remove work of the setup from a measurement. Their limits are unchanged. |

## Third review: `6e7477e1` to `fb972c29`

A model that wrote none of the changes read the diff of every test file that lost lines, and ran mutations of the product against the new tests. It found no change that hides a loss or a wrong answer.

| Change | Verdict | Result |
|---|---|---|
| `LoadBalanceTest`: a stolen node has queues only above half of its share of leaders. | **Weakened.** The workload was eased, and the product tuned, until the limit of 20 moves held. With queues at any load, which corresponds to the former test, there are 25 moves; the old rules made 19. | Both workloads run. **The former one has a limit of 25, which is weaker than before:** leaders now return within 90 s instead of after 3 minutes. Doubling the first wait gave 23 moves and failed `LeaderPlacementTest`, so the product is unchanged. The limit on a node's leaders fell from 9 to 8. |
| `LeaderPlacementTest` allowed 90 moves. | A new test, not a raised limit: it lasts 15 minutes instead of 10, and all nodes have steal time. It counts 60 and 33 moves, and still passed with a detection time of 8 s instead of 20 (72 and 39). | The limits are 70 and 38. |
| `SlowNodeTest`: a stolen node may keep 4 leaders instead of 3. | Intended. The two other nodes now take exactly 5 instead of up to 8, which leaves 10 for three nodes. | It requires 3, 3 and 4. |
| `SlowNodeTest`: steal time comes with pauses. | Intended. `stealTimeWithoutQueuesIsNotSlow` covers the former input. | |
| `overloadNeverShedsMoreThanAQuarterOfTheWeight` was deleted. | Intended. The bound moved from the detector to the plan. A planner test checks it for 5,000 random sets of weights, at 1.25 times a share instead of 1.33. | |
| The rate limiter keeps half of the minimum rate on a node with full queues, instead of an eighth. | Intended, and now bounded on both sides. Two other tests still require the eighth. | |
| Its test of an overloaded follower runs 30 s instead of 2 s. | **Weakened.** Nothing bounded the reaction time. | It also checks the rate after 2 s. |
| Its test of the first decrease saturates the node 10 s earlier. | **Weakened.** A report now needs a lasting saturation, but the decrease does not, and nothing bounded the delay of the report. | Both cases run. A new test requires the report within 1 s. |
| A burst raises the batch factor to 1 within two samples, and to 2 only after 30 s. | Intended. Each stage has an exact assertion. | |
| `FullsyncLeaderChangeTest` bounds seconds instead of bytes. | The bound is still on bytes, divided by the link's rate. No commit has the earlier form. A change of leader costs 1.2 s at the source and 1.7 s at the sink; without changes, the same figure is 0.2 s. | The source's limit is 1.5 s instead of 2. |
| `SynchronousWritesSurvive` exempts a minority's epoch whose source has lost all disks. | Accepted, with the proof of [row 31](../decisions/checker-exemptions.md). Any later fork is still compared with every promised write. | No test covers its condition that the epoch has no majority. |
| `RecoveryRunbook` repeats a forced promotion right after a discard. | Accepted, although it was changed so that a seed meets its limit of 90 s. That limit is unchanged, and an operator would repeat the refused command too. | |
| Every eleventh seed also upgrades its nodes. | Accepted. That changes some of the listed seeds that once failed, as any change of timing does. | |

These changes followed, up to `b00e539d`:

| Change | Verdict |
|---|---|
| `SynchronousWritesSurvive` exempts a fork below the epoch that a site had promised when a client first read an unacknowledged write there. | **Wider than its proof** (row 32), which assumes that the promised epoch forks. A read under a promise that never forks is exempt too. With the last forked epoch up to the promise instead, `SynchronousKeysTest` passes; the checker now uses the last fork in the site's history, and the two seeds behind the row still pass. |
| The test of 200 nodes has one replica per partition instead of five, and loses no zone. | **Weaker,** to fit a heap of 2 GiB. Only the tests of 40 nodes lose a zone now. Its bounds on idle traffic are tighter. |
| `DurableLinearizableSource` attributes an acknowledgement to no write of an earlier epoch, and `SourceRecorder` records a fork without writes. | Corrections of the recorded history, not exemptions. |
| `RecoveryRunbook` ignores a demoted site when it selects the source. | Accepted. It selects the target of commands and final checks. |
| A case of `MembershipTest` was deleted. | The fallback that it tested was deleted too. |

The other files were refactored, changed paths or displayed text, or gained cases.

| Mutation | Failing test |
|---|---|
| No bound on a node's share | Wandering steal time (11 leaders), `SlowNodeTest`, four planner tests; not the test of 40 nodes |
| No relief of imbalanced nodes | 40 nodes (14 leaders) |
| A node in a backlog counts as unusable | Backlogs (172 moves, 16 leaders) |
| Every target has spare capacity | Wandering steal time (9 leaders), two planner tests |
| The timing of cheap moves for costly ones | Short periods (28 moves), `LoadBalanceTest` (58) |
| Steal time is ignored; or the weight rises three times more slowly | The stolen node; the latter also the slow disk |
| Moves are not paced | The slow disk |
| Any queue above the peers' median is slow | The overloaded site |
| A link failover to a minority waits 0 s or 600 s, or partition 0 waits too | `PartialLinkFailureTest` |
| Every partition above 0 waits 60 s for a link failover | **None.** `PartialLinkFailureTest` has a new case, which fails. |
| A fullsync resends keys that the sink holds | `FullsyncLeaderChangeTest` (3.6 s per change) |
| A new source leader ignores the ranges that the sink has completed | **None** in `FullsyncLeaderChangeTest`. The comparison of versions skips those keys, so the link carries no more bytes. |
| A connection's window stops at 1 MiB | `lastOf40NodesTakeTheWholeLink` (utilization 0.35). It is tagged `measurement`, so CI does not run it. |
| The new exemption is removed, or applies before the loss of disks | One case of `SynchronousKeysTest` each |
| Generator 1 skips the comparison barrier, generator 0 releases it at once, or no recording precedes the comparison | The new `BenchBarrierTest` |

With a write buffer, the wandering steal time of `LeaderPlacementTest` takes 90 instead of 130 CPU-seconds (one run each), and all of the class's statistics that were compared are equal.
Most of the difference is `HashIndex.iterateHashes`, which builds 256 streams per checkpoint, even for empty tables. Other simulations without a write buffer probably pay that too.

## Gaps closed for release 0.5.0

| Gap | Now |
|---|---|
| `LoadBalanceTest` allowed 25 moves. | The limit is 20 again for both workloads, which make 18 and 16. |
| The test of 200 nodes lost no zone. | A second one has five replicas of 200 partitions, and loses a zone. |
| A new source leader ignores completed ranges. | `FullsyncLeaderChangeTest.newSourceLeaderStartsWithTheRangesThatTheSinkHasCompleted` fails with that mutation. |
| A window stops at 1 MiB. | `DelayWindowTest.growsToOneGigabitOnAPathWithoutAQueue` fails with it, and runs in CI. |
| Only a mock covered `WAIT` beside a member that is added later. | `ForwardedWritesTest.sinkCountsAMemberThatWasAddedLaterOnlyForTheWritesThatItHolds` fails if a sink counts all members. |
| A relay that loses packets | No new test. Connections lose nothing without closing, which restarts the sessions, and `RelayTreeTest` covers a relay whose codec passes nothing on. |
