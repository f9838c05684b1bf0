# The promise check

## Problem

The simulation sees every applied batch, but not RocksDB, Netty, the Redis protocol, real signals or
real files. A check on real processes sees only replies, so it must order versions from the outside,
and must never call a permitted execution a violation.

## Decisions

**Positions are intervals.** A single writer per key would give a total order, but it tests no race,
and a write with an unknown outcome breaks the order anyway. So every write has its own token, and its
position is `(segment, [sent, answered])`; each promotion starts a segment. Durability, lag and loss
windows are then one question with three deadlines: is this read provably older than a write that was
acknowledged before that time? Intervals cannot order concurrent writes, or a write and its expiry, so
sink reads have a second rule: a token never returns after it was replaced.

**Just-in-time linearization.** A depth-first search was the first plan. It was dropped before it was
written: at each dead end it tries subsets of the unknown writes, of which a run has thousands. The
search keeps all reachable configurations instead, and treats unobserved unknown writes as
interchangeable. `SET IFEQ` is sent with `GET`, so that a failed comparison also names a value. The
reductions are tested against exhaustive search on 5,000 random histories. Loading and checking 480,000
operations took 10 s on a busy machine.

**After a promotion a key is unconstrained until it is written.** Adoption may change it at any time.
The window, order and invention checkers constrain it instead. A switchover starts no segment, so
linearizability across it proves that it lost nothing.

**Clients do not know the roles.** They write rarely where they got `READONLY` and often where a write
succeeded. That keeps load on a cut-off source, and probes sinks for accepted writes. Requests are
open-loop and never retried: closed-loop workers would all end up waiting for one paused node.

## What it found

No run gave a wrong answer. Five runs ended early because a site did not recover, for three reasons.

1. **A corrupt file ended the process later.** `tree rebuild` copied the replica and reported health.
   The file stayed, and in one run a compaction read it 84 s later, during a promotion; the node exited.
   RocksDB cannot drop one level-0 file. Stopping and starting the node inside the JVM would run the
   orderly stop on a failed store, so the process calls `execv`: to its peers that is a crash.
2. **That fix was not enough.** The guess was that a copied replica no longer reads the corrupt block.
   With 40 small partitions a second rebuild found two of the same three replicas damaged again: a scan
   still reads the block that holds the deleted rows. Replacing the store at the first corrupt read
   would be simple, but one rebuild could then discard all copies of a partition at once. Nodes now
   report `corrupt_file`, and replace their stores one at a time while the site is healthy.
3. **With 8 KiB of tombstones, a promotion needs `sink reset`.** That is the documented limit, so the
   check was wrong. With `--small-bounds` it now resets a sink when the source's status asks for it, and
   exempts that sink for the reset alone. The refused sink's own status says `fullsync`, not why.

## Not checked here

Transactions at sinks, because a client cannot tell whether a partition was in fullsync at the time of
a read; simultaneous promotions; clock jumps; unsynced writes lost to power failure. The simulation
covers all four, and `--site` records while another program cuts the power.

## Review of two changes to the check

Both were reviewed by someone who did not write them.

- With `--small-bounds` the check resets a sink when the source's status names the tombstone bound. The
  design allows exactly that reset, the check never resets with default bounds, and the exemption covers
  only the reset site. Accepted.
- The switchover test repeats the command while it is refused because the target is not streaming. That
  refusal changes nothing, and any other error still fails the test. Accepted.

## Ports in the ephemeral range

At `e8d4155`, seeds 901 and 902 ran with `--base-port` 33000 and 34000. They failed after 85 and 14 s, because a
stopped node's port was in use. Seed 901 also had 100 violations in four checkers of answers.

Its wrong replies all came from the port of a killed node. Each was the request itself: `corrupt-11336` is the hash
of `GET`, and `corrupt-14042` that of `SET`. The kernel had given a reconnecting client that port as its source port,
so the socket connected to itself. Without the 114 successful replies from that port after the kill, the 100 violations
disappear. Seed 902 had no wrong answer; the owner of its port had gone before it could be identified.

Both seeds ran once more with the same options, while another process kept the ports bound without listening. Too
little machine time remained, so both were stopped before their final reads. Since `5721ac2` the client refuses a connection
to itself. `--base-port` still accepts an ephemeral port.

In the second run of seed 902, a reset sink stayed `disconnected` for about a minute after all partitions had leaders again.

## Runs of `d5db984` and `e8d4155`

All used `check --duration 5m`, two at a time, in tmpfs on an overloaded 32-core virtual machine. None gave a wrong answer.

The runs of `e8d4155` are incomplete: they were stopped early, and their histories were checked with
`--history`. They lack the final reads, so `Convergence` fails for them; the other ten checkers pass.
In run 901, each node had one [request CPU](../docs/configuration.md#pinning-threads).

| Commit | Options | Seconds | Successful operations | Not applied | Unknown outcome | Faults of 19 | Promotions |
|---|---|---|---|---|---|---|---|
| `e8d4155` | `--seed 901` | 278 | 338,511 | 48,558 | 2,903 | 14 | 4 |
| `e8d4155` | `--seed 902 --nodes 5 --small-bounds` | 438 | 419,546 | 61,211 | 2,406 | 15 | 3 |
| `d5db984` | `--seed 801` | 398 | 503,619 | 69,654 | 4,017 | 19 | 4 |
| `d5db984` | `--seed 802 --nodes 5 --small-bounds` | 503 | 570,803 | 80,499 | 3,377 | 19 | 4 |

In the two steady-state promotions at `e8d4155`, the loss window started 1.0 and 1.1 s before the loss, and
`promote` took 2.5 s. In the other five, it started 4.6 to 14.1 s before the loss, and `promote` took 0.3 to 2.7 s.
In run 902, two of the three promotions needed a `sink reset`, and one reset took 89 s.

## Two failures at `9024151`

Seeds 901 and 902 ran once each, with base ports 21000 and 22000, at a load average of 60 to 70. Both ended before their
final reads, and failed `Recovery` and `Convergence`. Each hit a defect of the check, which `6cbf1c0` then changed.

| Options | Seconds | Successful operations | Not applied | Unknown outcome | Faults of 19 | Promotions |
|---|---|---|---|---|---|---|
| `--seed 901` | 450 | 544,797 | 70,454 | 3,199 | 15 | 4 |
| `--seed 902 --nodes 5 --small-bounds` | 199 | 254,979 | 37,091 | 2,639 | 11 | 3 |

In the two steady-state promotions, the loss window started 0.9 and 1.2 s before the loss, and `promote` took 0.8 and 1.0 s.
In the other five, it started 4.6 to 14.2 s before the loss, and `promote` took 0.3 to 1.5 s.
In run 902, two promotions needed a `sink reset`; each took under 10 s.

### Seed 902: `verify` during a fullsync

| Second | Event, after the fault `empty-disk` |
|---|---|
| 52.67 | All sites stream, and the check records the recovery. |
| 52.74 | The refilled sink node takes back partition 7. |
| 53.02 | The source reports the sink `disconnected`. Neither site reports it `streaming` again. |
| 53.19 | The partition's share of the 128 KiB queue overflows. |
| 53.61 | The source reports `fullsync`. |
| 54.52 | `verify` reports that partition 7 differs, and the check stops. |

That sink had been reset twice, so the change to `OfferReader` was a suspect. Both sites were then started without a link.
Of 3,735 keys, 15 differed, each with a write in the run's last 0.4 s. With the link, `verify` found no difference.
The fullsync could have repaired an older difference, but `verify` had passed after each of the ten earlier faults.

`FaultInjector` must count a difference only if the partition had no known gap at the compared position. Repeating `verify`
until it passes would be weaker, because the periodic fullsync would hide a real difference.

### Seed 901: a switchover that the history lacks

After `corrupt-data`, neither `tree rebuild` made site-a-1 log its corrupt block. The next fault, a switchover, committed its epoch
at second 7.08. At 8.41 that node's store failed on the block, and the process restarted, as documented. The command failed.
The check keeps only the last error, so it is an inference that this node had the request. Retries were refused for 120 s:
"site-a is a sink".

`Operator.runSwitchover` records only a successful reply, so the checkers took site-a for the source from then on. They reported
17,260 violations of `Durability`, 2,178 of `SourceLinearizability`, 23,952 of `SinksRefuseWrites`, 45,996 of `MonotonicSinkReads`,
15,215 of `LossWithinReportedWindow` and 66,336 of `LagNeverUnderstated`. One `SourceChange` was appended to a copy of the history:
to site-b, from the fault's start to the node's exit, without a loss window. All six counts became 0. That event permits no loss,
so linearizability across the switchover was still checked.

After a failed attempt, the check must ask `status` whether the switchover has committed.

## Review of `6cbf1c0`

The review was independent of the change, and by reading only. The 11 checkers, the final reads, the timeouts and the workload are
unchanged. **The two changed steps are less strict than before**, and neither has a test of its own.

**`verify` can miss a real difference.** It is repeated if the sink's new overflows are at least as many as its differing partitions.
That is not the rule proposed above:

- It compares counts, so an overflow of one partition excuses a difference in another. With `--small-bounds`, the periodic
  fullsync can repair that one before the next attempt.
- The first count is read before `awaitRecovery`, so an overflow that was repaired before `verify` began also counts.
- `queue_overflow_count` sums only the partitions that answered. If one is missing from the first status, its old overflows look new.
- A second `awaitRecovery` precedes even the first attempt, so a fullsync that starts after the recovery can finish unreported.
- A repetition appears only in the progress output, not in the history or `report.json`.

A difference that persists still fails, as does one that a client reads after `complete_through` has passed the write.
For the strict rule, `verify` would have to report per partition whether the sink had a gap at the compared position.

**A switchover can fail its caller unnoticed.** One that never commits still times out. One that commits must still end with all sites
following the new source, and its event permits no loss. But any error reply after the commit is now discarded, not only a lost
connection. The strict rule would accept only a transport error, and record it.

## All attempts with seeds 901 and 902

| Commit | Base ports | Seed 901 | Seed 902 |
|---|---|---|---|
| `e8d4155` | 33000, 34000 | Failed after 85 s: a client connected to itself | Failed after 14 s: port in use |
| `e8d4155` | The same, kept bound | Stopped after 14 faults | Stopped after 15 faults |
| `9024151` | 21000, 22000 | Failed in fault 16: unrecorded switchover | Failed after fault 11: `verify` during a fullsync |
| `f52ea32` | 23000, 24000 | Passed the weaker check | Passed the weaker check |
| `d8095f3` | 21000, 22000 | Passed | Failed after fault 11: `verify` during a fullsync |
| `aff0efb` | 21000, 22000 | Passed | Passed |

`9024151`, `f52ea32` and `d8095f3` have the same server.

## Two passes at `f52ea32`

| Options | Seconds | Successful operations | Not applied | Unknown outcome | Faults | Promotions | Switchovers |
|---|---|---|---|---|---|---|---|
| `--seed 901` | 311 | 485,540 | 54,839 | 2,779 | 20 | 4 | 5 |
| `--seed 902 --nodes 5 --small-bounds` | 364 | 566,472 | 71,785 | 3,341 | 19 | 4 | 2 |

Neither run repeated `verify` for an overflow. All seven switchovers took at most 2.2 s, and none ended within 10 ms of a status
of the former source with the new epoch, so by inference each got a successful reply. Neither new retry path was therefore exercised.

The second `awaitRecovery` may have mattered. After the recorded recovery from `empty-disk`, run 902 again reported `disconnected`
and then `fullsync`, from 0.2 to 2.3 s. Run 901 reported `disconnected` from 1.3 to 2.7 s, and for 0.5 s after a switchover.
The likely cause after `empty-disk` is the leader change seen at `9024151`; a passing run keeps no node logs to confirm it.

After `corrupt-data`, all six first tree rebuilds found no damaged replica, so these runs did not exercise repair by `tree rebuild`.

## Review of `d8095f3`

The review was independent of the change, and by reading only. `verify`, the 11 checkers, the final reads, the timeouts and the
workload equal those of `9024151`. **The check is as strict as then about data and client answers, and slightly less strict about
the `switchover` command.** By design, a node may now drop that command's connection. A switchover that hangs or never commits
still fails, and one that commits may lose nothing. The exception has no test, no run has used it, and it is wider than its comment:

- `replyLost` is never cleared. After one lost reply, an error reply to a later attempt that committed is excused too.
- A successful reply that is not JSON, and a connect timeout, count as lost replies.
- Its use appears only in the progress output, not in the history or `report.json`.

## One pass and one failure at `d8095f3`

Each seed ran once, at a load average of 55 to 175. **Seed 902 had never passed the strict check.** Both strict runs that
reached its fault 11 since `9024151` failed there, so the false failure is common on an overloaded machine.

| Options | Result | Seconds | Successful operations | Not applied | Unknown outcome | Faults of 19 | Promotions | Switchovers |
|---|---|---|---|---|---|---|---|---|
| `--seed 901` | Passed all 11 checkers | 417 | 518,919 | 65,254 | 4,104 | 19 | 4 | 2 |
| `--seed 902 --nodes 5 --small-bounds` | Failed `Recovery`; no final reads for `Convergence` | 288 | 241,359 | 36,500 | 3,654 | 11 | 3 | 0 |

- In the two steady-state promotions, the loss window started 1.2 and 0.9 s before the loss, and `promote` took 1.4 and 0.7 s.
  In the other five, it started 4.6 to 14.1 s before the loss, and `promote` took 0.3 to 1.0 s.
- In run 902, two promotions needed a `sink reset`, which took 4.1 s each.
- In run 901, the switchovers took 1.9 and 0.9 s, and neither reply was lost. Between them, a node with a corrupt data file
  restarted three times in 30 s.
- In both runs, sinks stopped streaming again just after the recovery from `empty-disk`, with healthy links.
  The reported lag reached 2.0 s in run 901 and exceeded 7 s in run 902.

| Second | Event in run 902, after the fault `empty-disk` |
|---|---|
| 25.93 | Site-a reports `streaming`. |
| 26.80 | Its two refilled nodes start to take back partitions 0 to 15. From 27.14 it never reports `streaming` again. |
| 27.52 to 29.65 | The source drops its backlog for site-a in partitions 0, 12, 14 and 8. |
| 28.96 | The check records the recovery. |
| 32.58 | `verify` reports that partitions 8, 12 and 14 of site-a differ, while both sites report `fullsync`. |

`StatusMonitor.awaitRecovery` accepts each site once, in turn, so all sites need not stream at the same time. Here it returned
1.8 s after site-a had stopped streaming. Closing that gap would not suffice: at `9024151` the overflow followed a true recovery.

Both sites were then started without a link. One of 3,698 keys differed, last written at second 31.69. With the link, `verify` found
no difference. The fullsync ran until the nodes stopped and could have repaired an older difference, but each reported partition had
a logged overflow, and `verify` had passed after each of the ten earlier faults.

In run 901, the first `tree rebuild` again found no damage at any site. After the next switchover, site-b-1, which had a corrupt file,
refused connections three times: from 2 to 7.5 s, 12 to 22 s, and 26.5 to 30 s. The site acknowledged writes in every second.
A passing run keeps no node logs, so the causes are inferred: a compaction reached the file, the node's turn to replace its store
ended during the drain (`Node.replaceStore`), and the next turn succeeded.

## Known gaps in `verify`

`verify` now reports `gap_partitions`, so the check can apply the rule proposed at `9024151`. The open question was when the
source reads its coverage. The first four options were each built as a mutation, and fail a test of `VerifyTest`.

| Coverage read | Result |
|---|---|
| At the request | Misses a skip between the stream's position and the compared one: a false divergence. |
| At the reply | Includes a skip after the compared position, which hides a divergence. |
| When the comparison is sent | Includes a gap that an earlier comparison in flight closes. |
| The same, less the ranges that earlier comparisons close | A divergence becomes a known gap once a root comparison finds it. With `--small-bounds` one runs every 10 s. |
| The same, and no gap while that divergence is repaired | Chosen. |

The sink could report its own coverage in `CheckReply` instead. That was not built: it changes the format between sites, and the
sink's coverage does not record why a gap opened either.

The check repeats `verify` until one whole report has no gap. Collecting one equal comparison per partition would end sooner,
but would leave unchecked a gap that opens in a later attempt. The node is selected once, because each selection draws from the
seed's random numbers. The check had no `verify` after the load; it now has one, for local sites.

**Two divergences can still pass as known gaps**: one in a partition that also has a real gap, and one for which the sink rejects
a change or whose repair outlasts a session. Fullsync then repairs it before a gap-free comparison. The former check failed on these
only if `verify` ran during the repair. The checkers of client reads are unchanged.

### Lost switchover replies

`AdminClient` now has exception types for a lost and a malformed reply. A connect timeout and a failed TLS handshake are neither.
Any reply clears `replyLost`, except the refusal "is a sink". That refusal precedes all work, so the lost call must have committed,
just after the status that the check read. Clearing the flag there would fail a correct run.

### Recovery in one pass

`awaitRecovery` requires all sites in one pass, within one timeout instead of one per site. Each such pass also satisfies the former
rule. It cannot livelock: the timeout bounds it, and `complete_through` is compared with the time of the call, not of the pass.

### The self-connection test

`NodeConnectionTest` binds the client's socket to its destination port before it connects, so Linux always connects it to itself.
Without the refusal, the test reads its own `GET` as the reply.

## Review of `f232cea` and `aff0efb`

A model that wrote none of the changes since `2ef8c7a` reviewed them, by reading only.

| Finding at `f232cea` | Outcome |
|---|---|
| A repeated `switchover` succeeded, so the check's retry hid an error reply to a committed one. | `fcf1441` refuses the repetition again. |
| It also succeeded at a third site after a promotion that lost writes. | The same |
| Conflicts left by an earlier promotion made it fail after a clean switchover. | The same |
| Any known gap excused a difference, even with default bounds or after the sink had rejected a change. | `aff0efb` adds `GapPolicy` and `DivergenceLog`. |
| A read-only `EXEC` can abort needlessly: `WATCH` reads a purged key from the store, and `EXEC` then reads its tombstone before the leader releases the entry. | Open; the abort is safe. |

The review found no other defect in the overlay of multi-key reads, the retained snapshot's bound, the handshake heartbeats,
the checkpoint before a leadership transfer or the shutdown order.

**At `aff0efb`, `verify` is as strict as at `d8095f3` with default bounds, and slightly less strict with `--small-bounds`.**
There, a gap still excuses an undetected divergence in the same partition, because one root hash cannot separate the two.
`GapPolicy.requireOverflow` also infers the overflow from the absence of a logged divergence, so it accepts a gap with any other cause.

The check reads the logs only for a partition that differs with a gap. A divergence that is logged and repaired between two
`verify` commands passes, as it did before.

## Two passes at `aff0efb`

Each seed ran once. `verify_gaps` was 0 in both, so both also satisfy the rule of `d8095f3`, and neither exercised `GapPolicy`.
The pass of seed 902 therefore does not show that the new rule removes its false failure. Its queues again overflowed after the
recovery from `empty-disk`, but no comparison fell inside a gap.

Hard links preserved the node logs. They have no line with "differs without a known gap". Run 901 logged no overflow, and run 902 logged 1,030.

After `corrupt-data`, all six first tree rebuilds again found no damaged replica. Of the eight nodes with a corrupt file, five had
replaced their stores by then, two did so during the following switchover, and one never logged a storage failure.
Four of the seven restarted twice: after the storage failure, and then for the replacement.

## Any logged divergence fails

The review's remaining proposal replaced `GapPolicy`: after each fault, the check fails on a divergence in any node's log, with
either bounds. That is stricter than the rule of `d8095f3`, which saw a divergence only if `verify` ran before its repair.
The logs of both runs above satisfy it.

Both seeds ran once more at `207bb1d`, with this rule, and passed: 482,362 and 516,481 successful operations. `verify` again met no gap.
