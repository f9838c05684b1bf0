# Three-site simulation

## Problem

Takeover has more interleavings than anyone can enumerate: the first 80 seeds gave 38 violations
in code whose end-to-end tests passed.

## Decisions

**Observe commits, not only replies.** With unknown outcomes, a black-box checker must search for an
order. A decorator of the store instead records each site's sequence of changes, checks that all
replicas agree on it, and matches each reply against it in one pass. It also makes the sink checks
stricter than any client: a state counts as shown once it is readable, whether or not someone read it.
That is how the withheld change below was found; it was wrong for only a few milliseconds.

**An absence is dated leniently.** It counts as the earliest delete that could explain it, which is
what a client could conclude.

**Sites get clocks that are hours apart, with no tolerance for it.** That found the first bug at once.

**Bugs are injected by a class loader** that replaces one method. Decorators reach only interfaces,
and the interesting bugs are behind them.

## Bugs found

| Bug | Fix |
|---|---|
| A promoted site dated its sinks with the first source's clock, and assumed that its predecessor lacked nothing. A sink kept its `complete_through` on learning of a higher epoch, whose source may have written earlier. Both understated lag and the next loss window. | Marks carry the age of the last moment at which all sites followed this source and were complete. An epoch change falls back to it. The cost: with one site down for a day, the others report a day's lag from an epoch change until their gap closes. |
| `status` combined a new epoch with a partition's report from the old one. | Such a report counts as unknown. |
| A source's own epochs were a range, which can contain another site's epoch. That site was refused for good. | A list. |
| A site promoted again before it had rejoined, or reset, lost its unreplicated writes without an export. | It keeps those epochs until it has rejoined. |
| After a lossless handover, the old source served reads but treated its writes as lost, so they went back if a third site took over. | It becomes an ordinary sink at once. |
| A former source hid all its purged tombstones, also those of deletes that it had shown as a sink. | It hides only those after the last change that it took from another site. |
| A delete adopted by absence has the origin of the removed record, and passed for a lost write. It also lost against records older than the real delete. | A lost write's origin equals its version. Under the sink's tombstone horizon, that comparison is undecidable. The horizon is inherited after a refusal too. |
| An unreplicated delete of a key that the new source lacked was never exported, and a late adoption revived the key. | It is exported when an older record replaces it. |
| A source that raised its epoch did not await adoption, and skipped keys of its own earlier epochs. | Both as after any promotion. |
| A rejoining site's unrepaired write came back with its promotion, over a `DEL` of the missing key. | Such deletes leave tombstones until every sink is complete in the epoch. |
| A tombstone without an origin outlasted its history, and deleted a record that its source had never seen. | It supersedes records only of a history that contains its epoch. |
| A hash prepared before a skip closed a leaf's gap after it, while the source still withheld that leaf's changes. The sink reported `streaming` with a stale key. | Nothing is withheld in a leaf whose hash was sent since the last skip. |
| After a stall of 3 to 4 s, the link's round trip estimate was so high that each drain lasted until the next. No sample corrected it, and the link stayed at 5 KB/s. | A drain ends by the latest sample. |
| A promotion that raced with a reset forked from nothing, so its history lost the first epoch and both sinks refused it as another deployment. | A fork is never before the first epoch. |
| A loss window was final once the direct predecessor was fenced, although an earlier source still accepted writes. | A partition remembers every unfenced source that it has heard of. |
| A source that raised its epoch purged tombstones on a confirmation from before, and a sink then needed a reset. | A sink that awaits adoption has confirmed nothing. |
| An idle forwarding connection to a node that had lost power stayed open. When that node led again, the first replies to it were lost, and a sink fell more than 2 s behind. | When one connection to a peer fails, its idle ones are closed. |
| A sink's purged delete from an abandoned epoch sorted below the common prefix, so it listed no keys and a later source revived the key. | It lists its keys unless the source's history contains its last purged tombstone. |
| `promote --above-epoch` reported a final window that omitted the epoch it passed; at a source the window was empty. | Such a window starts when all sites last agreed, and stays open until every other site is fenced. A skipped epoch number counts too. |
| A sink counted as complete although it lacked an older write that the source adopted later. The next source understated its lag. | All sites agree only once every sink has the last adopted change. |
| A superseded switchover waited 2 minutes. | It fails at once. |

Raft and the log had no violation.

## Checkers that were wrong

- The final phase began while a switchover was still running, or when the reported lag was below 2 s
  but reached back into a fault. It now waits for commands, and for a lag that starts after the faults.
- "Has ever received" stopped at the first older record, and so missed what a former source held
  before it went back. It now keeps the highest version.
- A site's absence was credited to its own lost delete after another tombstone had replaced it.
- Two exemptions were missing. A loss window's start passes through the clocks of all sites, so it has
  the lag's tolerance for jumps. A reset discards tombstones, so it can make a later reset necessary.
- Too weak: a streaming sink was compared only on the keys that it changed. An injected bug passed.
  After a jump of the position, all keys are compared.

## Review of the checkers

A checker that is changed after a failure can hide a bug, so each change was reviewed again against
the promises.

| Change | Verdict |
|---|---|
| The final phase waits for commands and for a fresh lag. | Sound. The wait has a timeout, and the 2 s comparison is unchanged. |
| "Has ever received" keeps the highest version. | Sound only together with `MonotonicSinkReads`, which catches a state that goes back. A report is older than its delivery, so the current state cannot be used. |
| A replaced tombstone is not a write that the site inherited. | Sound. It is a lost write of an earlier promotion. |
| Lag and windows tolerate clock jumps at any site. | Too wide. Only an earlier source's clock enters another site's times, through the age in its marks. Now the reporter and earlier sources count, so a first promotion depends on no remote clock. |
| An earlier reset may make another necessary. | Sound in principle: without the tombstones, refusing is the only answer that cannot revive a key. But any request excused any partition. Now the partition of the refused key must have carried out a reset, or exceeded its own bound. The refusal names both causes. |
| Reads may go back after a reset. | Too wide. A request excused every later rejoining of that site. Now it excuses only the one that the reset caused. |
| A read may return a change that no replica has applied yet. | Too weak. Later operations had to see some newer state, not the one that was read. Now they must see that one or a later one. |

Also, only `promote` had its window checked, and it usually returns before the old source is fenced.
Now every `status` checks the window, including its final end. That exposed one case in which the
checker asked the impossible: a paused leader acknowledged a committed write after its successor was
fenced. If the site had a fault while a write was in progress, the window's end is now compared with
its commit. Without the fix for `--above-epoch`, the stricter checker fails 19 of the first 600 seeds.

## Cost

A seed costs 0.1 to 0.2 CPU-seconds, depending on the machine's load. The first 53,000 seeds ended
at one failure per 4,000, mostly after four or more promotions within seconds. The first run of 100,000,
with the reviewed checkers, had two: the late adoption and the delayed reply above. The second had
no violation; [the manual](../../docs/internals/testing.md#the-simulation) has its details.

The profile is flat: the link codec takes about a fifth, the event queue 8%, status JSON 5%. The one
waste in the product was 3% in fullsync's search for the next leaf with a gap, now a bit set.

## Review of the relaxed window end

A model that wrote neither the checker nor the change reviewed the relaxation for seed 79178. It applies
only to the window's end, only to a write whose site had a fault between submission and reply, and it
still requires the commit to precede that end. A paused process can send a reply at any later time, so
no protocol can meet the stricter form. Accepted.

## A delayed status understated the lag

Seeds 6461, 10012, 12041 and 21367 of the first 30,000 failed `LagNeverUnderstated` by 3 to 98 ms. A sink built its
status and then waited for the source's lag report from a slow node. `ad4fe99` builds the status after the last
answer, and all 30,000 seeds pass.

## Two epochs of one site with the same number

At `275da6f`, seed 17131 failed `LossWithinReportedWindow`; the other 29,999 of the first 30,000 passed.

1. A switchover to a site and a `promote` of that site start 40 ms apart. The site enters two epochs that both have the number 15.
2. `promote` stores the loss window of the first. The second must also cover unknown epochs, such as that of an isolated third site.
3. Another promotion makes the site a sink. Its `status` fell back to the stored report, whose window starts too late for the second epoch.

Only `promote` stored a report, so a switchover never replaced it, and it never became final either. Now an epoch of the site drops the
stored report, and the metadata leader stores the current one as it changes. A partition enters a second epoch with the same number only
after the metadata has, so a report cannot outlive its number. A script reproduces the stale report in three of four seeds without the fix.

Rejected: showing no report at a sink, which hides the window when an operator reviews lost writes after a failback.

## A reset that a new epoch interrupts

The promise check at `e8d4155` had one `sink reset` that took 89 s. The logs showed one partition that had begun its reset in epoch 2,
before other partitions made the source raise the epoch to 3. The next session was an ordinary one across an epoch change, so the
half-reset sink offered the records that it had not yet discarded. The source refused it again, until clients had overwritten those keys.

A script then showed the worse case: with its tombstones intact, the source **adopts** the discarded write. The simulation had missed
both, because its operator repeats a reset, and because adopting a real write breaks no promise. By reading, the records could also be
another deployment's. A sink now offers nothing until its reset has finished; it answers no read meanwhile.

With both fixes, seeds 1 to 100,000 pass.
