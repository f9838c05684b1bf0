# Random seeds on copy-then-fork

## The problem

The target was 30,000 seeds with sink changes, restores and repeated promotions that pass on one commit. **It was not reached.**
Each batch but the last was stopped, and was replaced by one on the fixed code. The batches together ran about 34,000 seeds.

A seed costs about 1.5 CPU-seconds, so the target needs 12.5 core-hours after the last fix. A profile of 200 seeds showed no easy factor:
the link's codec takes 17%, JSON 13%, the checkers 9% and garbage collection about 5%. All but the checkers is the server's own code.

## Batches

A seed replays only on its commit. Batches 2 to 6 ran on commits that were rebased afterwards, so the table names the nearest one before them in the history.
Batches 2 to 8 drew their seeds in random order from the ranges. Over 90% are from the families 200M to 500M.

| Batch | Commit | First seeds of the ranges | Run | Failed |
|--:|---|---|--:|--:|
| 1 | 9f703f85 | 100000000, 200000000, 400000000, 500000000, 500006000 | about 5,500, estimated | 17 |
| 2 | after 90ce07fe | 220000000, 420000000, 520000000 | 921 | 0 |
| 3 | the same, with more faults | 1000000, 221000000, 421000000, 521000000 | 542 | 2 |
| 4 | after d2524824, store format 3 | 1000000, 222000000, 322000000, 422000000, 522000000 | 2,010 | 6 |
| 5 | after f20754c0 | 2000000, 223000000, 323000000, 423000000, 523000000 | 4,756 | 18 |
| 6 | after 7abcb670 | 3000000, 224000000, 324000000, 424000000, 524000000 | 4,684 | 12 |
| 7 | 888e7c38 | 4000000, 125000000, 225000000, 325000000, 425000000, 525000000 | 1,672 | 3 |
| 8 | 7296555f | 5000000, 126000000, 226000000, 326000000, 426000000, 526000000 | 2,372 | 3 |
| 9 | 182aedfb | 227000000, 227002000, 327000000, 427000000, 427002000, 527000000, 527002000, 527004000 | 12,000 | 4 |

From batch 3 on, sites lose their disks far more often, and [four exemptions are narrower](../decisions/checker-exemptions.md#the-review). So the rates do not compare with the first.

## Wrong answers and losses

These are fixed. Each has a scripted test that failed before its fix, except those marked †: there only the seed passes with the fix.

| Seeds | Cause |
|---|---|
| 500000331, 522004446, 523007426 | A forced source with a blank or stale membership took an emptied sink for new, and admitted it with older values. It took three fixes: the first trusted voters' lists only, the second overlooked silent sites. |
| 523006443 | An emptied site counted as reconciled, although a promotion had passed it while it was joining. |
| 525008272† | The same, because it had been exact in an epoch above the restored one. |
| 523003138, 523007075 | The last sink was promoted without force, although it lagged behind a removed source whose writes the lost source had served. |
| 524008798, 525008141 | A source on disks from a time without sinks reused versions without a marker. |
| 224000030, 224001277, 524002417, 524007234 | A waiting `lost-writes apply` outlasted later takeovers, and repeated their lost writes. `discard` would have dropped them. |
| By reading | A source on older disks appended no marker if all sinks that those disks list answered and lagged. [Three changes](#a-sink-that-older-disks-do-not-list) fix it. |
| Found by a script on processes | An added third site was promoted by force with a majority, while a member that did not know of it could be promoted alone. |

The first fix has a price. A sink that is really new needs `sink reset` if a forced promotion or a restore interrupts its first fullsync.
Trusting the learner's own list was rejected, because it can have copied that from a stale site.

### A sink that older disks do not list

A site was added after the copy of the source's disks, and showed a write that the rollback lost. When it was added again, it went back.
The first guess was that a marker after every outage is the whole fix. `JoiningSinkTest` showed two more causes.

| Change | Without it |
|---|---|
| The source appends a marker after every outage. | After a switchover, nothing tells the lost write from the one with its version: only the former source knew the streams. |
| A sink that moves its changes to a marker of its own also moves its stored shown position. | The source found the stream unknown, but a joining sink quarantined nothing. |
| A sink keeps the markers of its diverged groups beyond the last 64. | Its own marker starts earliest, so a full history dropped it at once. Ordinary reboots now fill the history. |

The cost of the marker, in simulated time: means of 5 reboots of a three-node source with one partition and one unreplicated write.

| | Before | After |
|---|--:|--:|
| First acknowledged write, at a link latency of 75 ms | 600 ms | 600 ms |
| That write reaches a sink | 712 ms | 804 ms |
| Rise of `fullsync_count` per reboot, at that latency | 1 | 1 |
| The same at the default latencies, where the closed session has finished its comparison | 1 | 2 |
| History of a partition | 70 bytes | 36 more per reboot; 2,380 from 64 on |

A pause of 3 s costs about as much. No status after a reboot showed `fullsync` or an unknown lag.

## Wrong reports

| Seeds | Cause |
|---|---|
| 100000008 | A sink kept its lag although it heard of a forced epoch below its promise. |
| 500000628, 500006237, 500007446 | A source on older disks counted as complete when it heard of its own later epoch. |
| 500007230 | A sink kept its lag when it followed a separate branch. An epoch now records its base, and one that skips a known epoch makes lag unknown. Flags at the commands missed a plain `sink add`. |
| 224000616 | A joining sink kept the lag that a deposed source had given it. |
| 500000551 | The end of `loss_window` omitted a window that some partitions inherit. |
| 100000421, 500000635, 500006799 | A reset dropped the end of the site's own epoch, and another clock closed the window. |
| 222000401, 424000562† | A window that only one partition knew started at that partition's fork. |

## Stalls

| Seeds | Cause |
|---|---|
| 100000154, 400000602, 400001311 | The source took a reset for done, after its own promotion or after the sink was emptied. |
| 200000973, 524000927† | A candidate that heard of its removal became a source outside its own members. |
| 522004068, 523002745, 523007467 | A learner refused the raises of its own source, which was no member. |
| 523003568 | The source's status hid the reset that a joining site waited for. |
| 421000216, 522003076 | A group that was first opened while the log was unreadable stayed damaged. |
| 500006846 | A voter with a learner partition kept waiting for `sink reset`. |

## False alarms

[The exemptions](../decisions/checker-exemptions.md) have the proofs.

| Seeds | Cause |
|---|---|
| 500006524, 500007457 | A `sink reset` had a cause that the runbook did not count. |
| 522000291, 423001430 | A joining sink holds states that it does not serve (rows 6 and 9). |
| 523005215, 523007984, 523004339, 423000431, 323000023 | A `promote` started its drain late (row 24). The last three were matched by their timing only. |
| 523001804, 524007343, 224000149, 226000976 | A removed site was promoted as one of two (row 2a). |
| 522002866, 523004176, 523004278, 523007908 | A repair's tombstone; rows 13a, 19a and 13 |
| 523007285, 424000301, 524007487 | The simulated operator ignored a refusal's advice, or waited for a node that had left. |
| 221000529 | A node cannot start with an unreadable log and a full disk. The two are no longer injected together. |

## The failures of batches 7 to 9

| Seed | Verdict | Cause and change |
|---|---|---|
| 327000861 | Wrong report | A new source derives a sink's lag from the distance between two stamps of the former source. That source's clock was set back during a reboot, which no process can count. A stamp now names its run of the clock, and stamps of different runs give an unknown lag. |
| By reading | Wrong answer | A dropped marker hid a rollback; see [below](#merged-markers). |
| 526000898, 526003131 | Stall | A sink had stored the removal of the later source, and only its lost source could undo that. `sink add --force` at the sink now does. Accepting the connections of removed sites was rejected: such a site could then order a reset. |
| 425000246 | Needless `--force` | A site crashed between the admission of its partitions and that of its metadata, and counted as emptied after the next promotion. Admitted partitions now prove the opposite. |
| 327000840 | False alarm | The later of two majorities won, which is right. The checker dated the earlier promotion from a repeated `promote` that only waited for it. It now takes the first promise if that is earlier. |
| 527001398 | False alarm | A replay applied a site's last writes and a later repair in one batch. The repair's tombstone had its group's horizon as its version, which can be that of any write. The checker now ignores exactly the tombstones that it has seen the site store as a sink, instead of any with the version of a rolled-back delete. |
| 527005130 | False alarm | The source returned to disks from before its first contact with an emptied sink. Those equal the disks of a source that has never heard of the loss (row 18). |
| 530000268 | Simulated operator | Two sites were installed again, and the source's configuration named only hosts that its sink had left. The operator now repeats `sink add`, as the manual says. |

### Merged markers

A history dropped its oldest marker beyond 64, and took positions on it for positions of the epoch's first branch. A sink that returned after that
and after a change of source went back silently.

| Option | Verdict |
|---|---|
| Keep all markers | 36 bytes per outage, forever, in each log entry of a sink |
| Drop a marker once all sinks have confirmed it | Older disks do not list the sink that matters. |
| Merge the oldest marker into its child, which takes its fork | Chosen. No lineage gains a position, so the error is always toward divergence. |

A marker with writes is merged only after all listed sinks have passed it, so no member diverges by that. The history then grows while a member is absent.
The price is paid by a removed site or a backup that is over 64 outages old: it lists the keys that have changed since.

## Later batches

The target of 30,000 seeds on one commit **was not reached**: a seed took about 3 CPU-seconds on the shared host. In chunks from 230000000, 330000000, 430000000,
530000000 and 630000000, 5,900 seeds ran on six commits from `3f5fce6d` to `8585b1ea`, and seven failed. 530000268 is above.

| Seed | Verdict | Cause and change |
|---|---|---|
| 530002472 | Stall | A raise asked only the sites that were members when it began, and a forced addition had raised the majority since. It now asks the current members. |
| 530010487 | Stall | A forced learner heard of its removal just before its fork, and became a source outside its own members, who refused every raise. It now stays a member. Only the seed shows that: a removal closes the connections, so the race is a few milliseconds wide, and no script hit it. |
| 530010343 | Missing advice | The former relay hid that a sink refused its source, so the operator never ran `sink add`. With routing, a script gets that cause in `status`. |
| 530010361 | Simulated operator | After each `lost-writes discard` it began again with the unforced `promote`s, whose refusals take 10 s each, and so exceeded its 90 s. It now repeats the forced command. With only that change, the seed passes at `ce7a5de1`. |
| 630014093 | False alarm | Both sinks lost all disks after a failover, and granted the former source a lease. Its successor no longer existed, so no two sites wrote at once. `ExclusiveWriters` now ignores an emptied successor. |
| 630014119 | False alarm | `SynchronousWritesSurvive` took a read of a write that `lost-writes apply` had repeated for a read of its original. `b918e09c` matches the last such write. The seed then passes. |
| 632000064 | Late failover | A sink's [coordinator changed](../decisions/automatic-failover.md#a-sinks-coordinator-changes), which restarted the timeout. Fixed. |

## Release 0.4.0

The target of 30,000 seeds **was not reached**. A seed takes 3.3 CPU-seconds on the shared host, so the target needs 28 core-hours. The batches ran at the lowest priority beside other tests, and got two to six cores.

A profile of the running batch has no item to remove: the compiler takes 14%, the link's codec 12%, the checkers and the simulated operator 10%, JSON 8%, the store 8%, and the rest is spread over the server.
Skipping the codec or the JSON would weaken each seed. `scripts/simulate` now uses huge pages and compact object headers, whose gain could not be told from the host's noise.

| Build | First seeds, plus 100,000,000 per range | Completed | From range 5 | Failed |
|---|---|--:|--:|--:|
| Before `034337eb` | 41000000 | 208 | 42 | 0 |
| `034337eb`, with an upgrade in every seed | 42000000 | 675 | 113 | 2 |
| Before `974446d5` | 43000000, 43500000 | 695 | 279 | 2 |
| `f36cd1ae` before a rebase | 50000000; more in range 5 | 988 | 496 | 3 |
| `225992a5` before a rebase | 50001000; the same | 2,943 | 1,475 | 1 |
| `75008489` | 50002000; the same | 1,830 | 916 | 1 |
| All | | 7,339 | 3,321 | 9 |

Every seed of range 5 has sink changes, restores and repeated promotions. Seeds that were running when a batch was stopped are not counted.
Two of those had [no verdict](#four-slow-seeds-of-release-040) after 6 more CPU-minutes each: 750001045 and 750001087. They repair collections with some 50,000 writes under limits of one key per message, and their simulated time still advances.

| Seed | Verdict | Cause and change |
|---|---|---|
| 642000052 | Needless `sink reset` | The admission of a new site withdrew the reconciliation of every sink that looked emptied. The model does that only after a reset. Fixed; `LearnerAdmissionTest` failed before. A first fix, for sites that had never voted, did nothing: the rule runs again after it has stored the admission. |
| 543000028 | Stall | A candidate returned to disks from before its fork. Its donors already followed that epoch and refused each copy, so `promote` there only waited. `status` now asks for a promotion, and `promote` starts another. `SlowDonorTest` failed before. |
| 560502112 | **Open** stall | Of two sites, the source returned to disks from during a `sink reset --force`, and raised its epoch to the same one again. The emptied sink reports a position that the source has lost. The source stops and resumes serving seven times a second, and never refills it. `InterruptedResetTest` is the expected failure. |
| 542000014 | False alarm | Row 31 of [the exemptions](../decisions/checker-exemptions.md) |
| 743000084, 50000019 | False alarm | Row 32 |
| 450000049 | False alarm | Two deletes removed the same record in two epochs, and the first, which was lost, got the second's acknowledgement. A match now needs the operation's epoch. |
| 150001024 | False alarm | One batch held a fork without a write and the next promise, so the recorder missed the fork. |
| 150000069 | Simulated operator | A status showed a demoted site whose partitions still accepted writes, and the operator took it for the source. |

Each fixed seed but 542000014 was replayed on its own build with only its change, and passed. That one has a scripted test instead.

## Four slow seeds of release 0.4.0

All ran at `6582c268`. Three combine paged collections, which have thousands of records, with limits that were reduced for a few small keys.
To tell a stall from that, each was replayed with a longer deadline, and with limits restored at the moment of the original one.

| Seed | Reduced limit | Observed | Verdict |
|---|---|---|---|
| 777000185 | A sink indexes 256 bytes of keys per sketch, instead of 4 MiB. | The candidate exchanges 45 sketches a second, and forks after about 150 s. The sinks had not caught up with the writes at 325 s. With all limits restored at 113 s, it forks within 16 s and passes. | False alarm |
| 750001087 | One key per page of a listing, instead of 8,192 | It fails the deadline at 119 s after 46,000 chunks. With the limits of fullsync restored then, it passes 18 s later. | False alarm |
| 750001045 | The same, and four keys per chunk | 100,000 chunks by then; it passes 8 s after they are restored. `CompleteListings` scans a slot group for each page, which took its CPU time, and was turned off for these replays. | False alarm |
| 777000296 | None | It passes unchanged. | Only slow |

The deadline was not changed, so a seed from 700,000,000 whose remainder by 7 is 3 can still fail in this way.
On the code of release 0.5.0, where their schedules differ, 777000185 again misses the deadline in a fullsync, and the other three pass.
