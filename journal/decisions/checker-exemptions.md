# What the checkers exempt, and why

With adoption, nearly every checker had an exemption for one of its rules, and most of those hid a known bug. All of them
are deleted. This page lists what is left. Each exemption is either in the invariants table of `model/README.md`, marked
*model*, or has its proof here. Each proof was checked by someone other than its author; [the review](#the-review) says what that changed. Class names are those of `server/src/test/java/io/headwater/simulation/sites`.

## How the checkers see a state

The old checkers ordered a key's states by version. A write of a later epoch always counted as newer, so they accepted a
counter that went from 8 to 6, and inferred from store changes what a read could see.

Now the writes of a key form a tree: the parent of a write is the one that it replaced at its source. After each batch of each
replica, `ExactGroups` reads the keys as a client would, and compares the records with those that the source had at the
group's stored position. That identifies the write behind each state, also behind an absence without a tombstone. All other
checkers ask only whether one write is an ancestor of another.

Identifying a state by its records alone was the alternative. It needs no stored position, but most groups of a seed have one
key, so every absence would match several states. It would also not notice a position that overstates.

At 2c7c2c71 without adoption, 135 of 200 seeds failed `ExactGroups` and 24 `PromotionKeepsShownWrites`. `RemovedRuleTest` removes
rules of the new design one at a time.

## Events that weaken a run

| Name | Set by | Why |
|---|---|---|
| `sinkRemoved` | `sink remove` | A removed site keeps what it has served, and no promotion asks it. |
| `quorumOverridden` | Any `--force`, a rollback of all disks of a site | Each lets a promotion proceed without a voter that has shown a write. A rolled-back site answers as a voter, but has forgotten its promises and what it has shown. |
| `sourceRestored` | `restore --as source` | The sites that had a write may all be empty. |

"Either event" below means any of the three. Except in rows 1 to 3, they hold for the rest of the run. So that the strict rules are exercised, an operator forces nothing unless its seed has the fault `FORCED_PROMOTION`.
A plain `sink add` or `sink reset` sets neither, which is stricter than the model. That found a joining site that served before a majority knew of it.

## Exemptions

| # | Checker | Exempt | Proof |
|--:|---|---|---|
| 1 | `NoRefusalWithoutForce` | A key whose slot group leaves a position that the site has served, if the site was removed then or [an override explains it](#the-scope-of-an-override), and if the new branch lacks its record or it was absent | *Model.* A sink has shown 8 and the new source has 5. Serving 5 breaks promise 3, and keeping 8 breaks promise 2. |
| 2 | `PromotionKeepsShownWrites` | A write whose loss [an override explains](#the-scope-of-an-override); a removed site, for writes before its next `sink add` | *Model.* The only site with the write need not answer. |
| 2a | | An epoch without a majority, and its raises, at a removed site that has neither stored its new membership nor received a write since its `sink add` | A removed site is not told. If its last list has two members, its state equals that of the sink of a lost source, which is promoted without force. A key's initial absence is no write; a key that has received one has another last write, so ignoring it hides none. |
| 3 | | In a restored epoch and its successors, what a site showed before it lost its disks | If all holders of a write have lost their disks, no copy exists. What intact sites have shown is still checked, unless they were ever added or removed. That exception is wider than its reason, which covers only a site that the restore does not know. |
| 4 | | Writes of a higher epoch | *Model.* A candidate can fork after it was superseded. No sink follows it, which rows 1 and 5 check. |
| 5 | `MonotonicSinkReads`, `NoReplacedValueReturns` | A quarantined key that is released while or after a `lost-writes discard` ran there | *Model.* The command exists to accept the older value. |
| 6 | | All keys at the start of a `sink reset`, or at the first read after the admission that it approves | *Model.* Likewise. |
| 7 | | What a site showed before it lost its disks, if it then becomes the source without having been admitted, and the run has `quorumOverridden`, or a restore beside another emptied site | *Model.* The site cannot know what it has shown, and the operator has chosen its data. With a majority of intact voters nothing is exempt. |
| 7a | | What a site showed before it lost its disks, if the source of that write was rolled back after it, or the admitting source was rolled back | The source writes 8, and only this sink shows it. The source returns to 5, and the sink is emptied. All disks now equal those of a run without that write, in which the sink must be admitted with 5. |
| 7b | | The writes of a removed source that a removed site has served, if it then loses its disks and its marker directories, and is admitted | *Model* ("moved between separated deployments"). The members have had no contact with either site, and no record of the site is left. With its markers, nothing is exempt ([bug 611](../bugs/611-admission-below-served-epoch.md)). |
| 8 | | What a site showed before the rollback of all its own disks | Take a run in which the site was powered off at the time of the copy, and has shown nothing since. Its disks and its messages are the same in both runs, and the other sites may be cut off. A sink must serve during a cut, so it serves the older state in both. All *other* sites are still checked. That argument needs the markers to be rolled back too. `OlderDisksTest` checks the other case ([bug 703](../bugs/703-older-disks-beside-markers.md)). |
| 9 | | A state on another branch, if that branch has had the record or absence that the site last held, at or after the state at which the two branches separated | Not a regression: the answers are those of a history in which that record was written once and then replaced. `lost-writes apply` has this effect. An earlier absence excuses nothing: if the branches separate at v1, and the site has shown its delete, the other branch's states are v1 and its successors. `NoReplacedValueReturns` still rejects any payload that the site has seen replaced. It accepts an absence if the site has held, while it served nothing, a delete that follows its last answer. |
| 10 | `NoSilentLoss` | The same as row 9 | *Model* ("absent before and after"). The record has not been lost. |
| 11 | | The list of a site that has lost its disks, and what a `sink reset` replaces | *Model.* The list was on those disks, and a reset is defined to list nothing. |
| 12 | | A site's own expiry of a record that the new state reflects | No client has written it ([bug 609](../bugs/609-expiry-listed-as-lost-write.md)). Until [bug 710](../bugs/710-purged-delete-not-listed.md), this row exempted lost deletes without a tombstone. |
| 13 | | A row that `discard` may have removed, or `apply` if some other branch has its record or the site has that write again | The operator has resolved it. |
| 13a | | A row for a write that is not lost, if the site had received it and its source was rolled back later | The source's disks lack the sink's confirmation, and a rollback without a marker could have reassigned that version. The list is too long, and nothing is lost. |
| 14 | `LossWithinReportedWindow` | A missing window for an epoch that is no ancestor, if it or the promotion had no majority, or if the run had either event together with a changed or emptied member; not once its intact source has answered | *Model.* No answering site need know the epoch. A window that *is* reported is always checked. |
| 15 | | The writes of a site whose disks were rolled back | It has forgotten writes, and may have forgotten its own fence. If no sink had them, the run is the same as one without them. |
| 16 | | The end of a window on another site's clock, if its source has lost its disks | The source's last time was on those disks. |
| 17 | | A reply that a fault delayed past the end, if the commit precedes it | A process can be paused between its last check and the `write` to the socket. |
| 18 | `LagNeverUnderstated` | A source's report between the loss of a sink's disks and its first contact with the empty sink; again after its own rollback to disks from before that contact; its reports about a sink on older disks | During a cut, no message distinguishes such a sink from an intact one. The sink's own reports are checked. |
| 19 | | Writes that precede the rollback of their source | As row 15. |
| 19a | | A sink's own report after the rollback of its disks, or of its last source's before its own promise, for an epoch that forked before that and that it has not streamed since | It, or that source, had promised that epoch, and has forgotten it. Its disks equal those of a sink that was never asked and whose lag still holds. Forgetting the lag at every promise would report 1970 in each switchover. |
| 20 | | Clock jumps up to `ClockOffset.MAX_ERROR_MILLIS` | A process measures a jump by reading two clocks in turn, which has that error. The former tolerance for whole jumps is gone. |
| 21 | `MajoritySourceWins` | Runs with a membership change, lost disks or `--above-epoch` | *Model*; `--above-epoch` exists to outrank a source. |
| 22 | `AtomicTransactions`, `SafeLostWriteRecovery` | Sums and replacements by `lost-writes apply --overwrite` | The option is defined to replace part of a newer transaction. |
| 23 | `SingleWritableSite` | Two sites with their link cut; runs with an emptied, added or removed site | No path connects the two sources, and promise 5 demands writes from each. A learner or a non-member passes no epoch on. `Convergence` checks those runs once the link is up. |
| 24 | `AvailableSource` | 5 s after a fault in the source's own site; 7 s after a command that changes the source, and while a `promote` runs, for at most 18 s; a source on older disks that a sink has contradicted | An election, a drain, and row 15. A `promote` first waits for its sink, so its drain can start late. `SourceDrainTest` checks that writes continue during that wait. |
| 24a | | With automatic failover, the phase of faults and the timed failover, and 10 s after each | That option gives up promise 5 for a source without a majority. `AutomaticFailoverTest` checks that a minority stops no write. |
| 25 | `NoAnswerWithoutData` | A running node may stay ready for 2 s after the site's last disk is lost | It learns that from a timeout. It answers no request meanwhile. |
| 26 | `EndedCommandNeverActs` | 6 s after a command whose outcome is unknown; the metadata of a site after the rollback of all its disks | A node can crash after its request has left. The request's lease bounds the delay, unless a fault in the deciding site delays the commit. A rollback undoes commands without one, and the site then learns them again from others. |
| 27 | `BoundedResources` | Six log entries above the queue's trim threshold | The trim is a log entry, and follows those in flight. |
| 28 | `MajoritySourceWins` | A rival that began after the promotion's first promise, although before a repeated `promote` | The repeated command only waits for the candidacy, so the rival is the later of two majorities. |
| 28a | | An epoch without a majority that was promised after a `promote --force` at its site, and before the plain `promote` that reports it | The plain command only waits for the forced candidacy, as the manual says. In seed 700000009 the site was cut off from both others from before the forced command until after the fork, so no majority had promised its epoch. The checker demanded that it outrank the epoch of the other two sites, which is the opposite of the rule. An epoch that a plain command creates is still checked, whatever its level. |
| 29 | `ExclusiveWriters` | A successor whose site has lost all disks | It admits no write, and its voters have forgotten it. |
| 29a | | A writer whose own mode is not automatic, once any source has returned to manual failover | It needs no lease. Until [bug 610](../bugs/610-learner-grants-lease.md), that return turned the checker off for all sites. |
| 30 | `AvailableSource`, `SourceAvailability` | Writes of synchronous keys; in `check`, only while the source is cut off | These keys give up promise 5. |
| 31 | `SynchronousWritesSurvive` | The fork of an epoch without a majority, for a write that a client first sees after that epoch's source has lost all disks | Of two sites, the sink is promoted in a cut and emptied, and then follows the former source again. It serves nothing of its own epoch. That epoch can return only by a restore or a rollback, which are overrides, or through a later fork, which is compared with all promised writes. `SynchronousKeysTest` has the case, and one before the loss that still fails. |
| 32 | | A fork below the last one in a site's history when a client first read an unacknowledged write there | A write with an unknown outcome may take effect later. Epoch 3 forks without it and gets no follower; epoch 4 continues the former source's branch, and shows it. No client has seen it before epoch 4, whose fork and all later ones are compared. Once epoch 3 has shown the key, epoch 4 must not add the write ([bug 612](../bugs/612-read-of-unconfirmed-fork.md)). |
| 32a | | That second rule for an epoch without a majority, at a site that has not heard of it, and for expiry | Such a site still hides its unconfirmed writes. Expiry is asynchronous. |

## The scope of an override

Rows 1 to 3 once held from the first override to the end of the run. Now `Overrides` compares two branches of a slot group: the one that a sink has served, and the one that lacks it.
An event explains the difference only through the epochs in which it acted. Once both branches continue a later epoch, every site that took part has promised that one, and the unforced rules apply again.

| Event | It explains the difference if | Because |
|---|---|---|
| `promote --force`, a restore without some sites, a removed site promoted alone | That epoch is on exactly one of the branches | It forked without the sink, or its successor was chosen without it. A refused command creates no epoch. Nor does `--force` count if all needed sites answered. |
| A plain restore | Its epoch is on exactly one branch, and the sink was emptied after the state or was added or removed | The restore asks every other member. |
| `sink add`, `remove` or `reset` with `--force` | Its source's epoch is on one branch or is the last common one, and the sink or a source of the branches was added, removed or emptied | Sites can then disagree about who votes. A site that no such event has touched is a voter for all of them. |
| A rollback of a site | The state precedes it, or an epoch on exactly one branch had forked or was promised there before it | The site has forgotten only the past. |

A learner that is promoted counts as having served its fork, as an admitted one has. The first 80 seeds showed that omission (100000002), and nothing else.
Then 300 seeds of the ranges 1, 2, 4, 5 and 6 passed, with 4,620 forks after an override that had not been checked before, and 1,463 quarantined keys. Another 540 passed too. So the wide exemptions had hidden no bug that these seeds reach.
`RemovedRuleTest` checks that both checkers still catch a removed rule after a forced promotion.

## Commands in the final phase

`RecoveryRunbook` runs a command only after a status has asked for it for 8 s, and fails the run if no event explains the request.

| Command | Accepted after |
|---|---|
| `promote` | A failed or interrupted change of source, lost disks, or either event. Only here does the operator act without a hint: it knows that the source was emptied. |
| `sink add` | A membership change, or either event |
| `sink reset` | The same; two sites that may have been learners at once, which includes a first fullsync; a site that lost its disks after a reset was ordered for it. The order clears what the source knows about that site, and a takeover can withdraw it. |
| Any `--force` | Either event, or two sites that may have been learners at once |

## `headwater check`

It sees only replies, so it exempts a former source while it rejoins, a reset sink, and the keys that were quarantined when its
operator ran `discard`. It accepts `-DIVERGED` and a `sink reset` only after `promote --force`. Positions cannot order two
branches there, so it compares counters and lists by value. A window is final only once `unanswered_sites` is empty (row 14). After a promotion a key has an unknown value until the first reply reveals it. Only an expiry or `lost-writes apply` can change it before its first write.

## The review

| Row | Result |
|---|---|
| 7, 14, 19a | The proofs hold, and the code matches them. A former source on older disks was not covered by 19a, and is fixed in the server. |
| 7a | Too wide: any rollback of any former source exempted all keys. Now per key. |
| 7b | Too wide: it exempted all keys. Now per key. Its flags still outlast a later `sink add`. |
| 12 | Too wide: one sink's receipt excused a missing tombstone, but a purge needs all members. |
| 26 | Too wide: one rollback turned the checker off at all sites. The extension during a fault was undocumented. |
| `KeyModel.INHERITED` | Wrong. Any read could return any value until the key's first write after a promotion, which only adoption needed. It accepted `GET` 5 followed by `INCR` 9. |
| `DiskFaults.loseSite` | It skipped most losses after a reset, a change of the members or another loss. It now skips only the loss of the last copy. Most wrong answers in [the batches](../measurements/seed-batches.md) needed that. |
| `LosslessHandover` | It fails if a handover neither drains nor copies (`InjectedBugTest`). |

`SourceRecorder` ignores a tombstone in a batch that does not end as the source, if the site has stored it before in a batch that it began as a sink.
A repair stamps an absent key with its group's tombstone horizon, which is the version of another key's write. `ExactGroups` still checks the state.

## What the first seeds found

The server changed between the runs, and each change gives a seed another schedule, so the runs do not add up to one result.
[Later batches](../measurements/seed-batches.md) have their own entry.

| Run | Seeds | Passed | Failed |
|--:|---|--:|--:|
| 1 | All ranges | 1,730 | 7 |
| 2 | From 500,000,000 | 923 | 3 |
| 3 | Ranges 0, 1, 2 and 5 | 1,063 | 3 |
| 4 | From 500,000,000 | 2,845 | 3 |

| Find | Kind |
|---|---|
| A joining site served before a majority knew of it, and an unforced promotion then lacked what it had shown. | Wrong answer, fixed |
| A source on older disks reused versions without a marker after the removal of the sink that contradicted it. | Wrong answer, fixed |
| An emptied site was admitted although a forced branch had won after the site was last exact. | Wrong answer, fixed |
| Windows started after lost writes when a fork omitted an epoch, and one ended before a reply. | Wrong report, fixed |
| Learners, and sinks that left a forced epoch, kept a lag that no longer held. | Wrong report, fixed |
| A copy between two branches of one epoch never ended, and neither did a ratification beside an emptied sink. | Stall, fixed |
| A source replayed its queue from a position on a rolled-back branch, and reported damage. | Stall, fixed after run 4 |

The checkers were wrong twice in ways that failed many seeds. A leader may read a committed publication before any replica has applied it.
And a source on older disks can fork one epoch twice, at different positions.
