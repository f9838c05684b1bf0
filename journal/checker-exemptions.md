# The checkers' exemptions

Earlier exemptions hid bugs 1, 2, 3, 12 and 27, so an independent model reviewed the rest. A temporary build of `50bafea` counted the seeds
in which an exemption alone prevented a violation: 4,000 ordinary seeds and 300 takeover seeds. A dash means not counted.

## Deleted or narrowed

| Exemption | Seeds | Change |
|---|--:|---|
| `FollowedSourceWins` after any `sink reset` | 0 | Deleted. A reset within one deployment passes `ClaimGate` like any other claim. |
| A window omits a wiped source two promotions back | – | Narrowed: it must cover that epoch until the site is refilled. 1,200 seeds and 60 takeover seeds passed. |

A second review found the following ones wider than their arguments. They were narrowed without a count.

| Exemption | Now applies only |
|---|---|
| The source's figures ignore a sink's wipe | Until the first reply to the leader's current session or probe |
| A refilled sink goes back | If neither the source nor a sink that it awaits holds the write. That found [bug 251](bug-251-refill-before-adoption.md). A second wipe no longer clears the lost epoch. |
| A payload is lost after a wipe | If the wiped site could have listed it: its writer, or a later source |
| An undone write's key is listed | If the listed payload is that write's |
| A payload returns after `lost-writes apply` | Once per repetition and site |
| Tombstones are missing after a change of sinks | For a reset, if one was purged while either site was no member; for a lost delete, if its source had no sink |
| A window omits a removed site | If it was a sink neither at the promotion nor at an earlier one that had to cover its epoch, until it streams in that epoch. `unfenced_removed_sites` may state the window |
| Lag shifts by a clock jump | At sites with several nodes or boots |
| Failures labelled as bug 40 or 160 | Never |

Those for a wiped rival, source and sink went with bugs 1 to 3, and the retry in `LosslessHandover` with bug 27.

## Kept in the simulation

| Exemption | Seeds | Argument |
|---|--:|---|
| A former source takes back its own writes | 1,169 | It showed them as a source. Two sites acknowledged writes and must converge ([bug 8](bug-008-restarted-source-takes-writes.md)). |
| A reset sink goes back | 72 | The operator orders the overwrite. |
| A reset is needed after purged tombstones, or after another reset | 111, 1 | Open: the rest of [bug 10](bug-010-purge-forces-reset.md). |
| A wiped sink goes back when it is refilled in another epoch | 6 | No copy of the value may remain ([bug 7](bug-007-refilled-sink.md)). |
| A window omits other lower epochs | 288 | Their sources were fenced or refilled before the promotion, so this takeover did not lose the writes. |
| A reply after the window's end | 0 | A pause can directly precede any reply. `UndetectedFaultTest` scripts it; the commit must still be inside the window. |
| A lost delete is not listed after its tombstone was purged | 189 | A cut-off source must accept any number of deletes in bounded space. The window covers them. |
| A wiped site lists no lost write | 4 | The list was on its disks. |
| A delete that its site repeated and replicated is not listed | 0 | Its effect is not lost. |
| The source's figures ignore a sink's wipe | 396 | No message has reached it ([bug 12](bug-012-wiped-sink-reported-complete.md)). |
| Such a time advances past the wipe, but past no write | 0 | A paused source reads acknowledgements from before the wipe. |
| Lag shifts by a clock jump of the reporter, or of an earlier source | 24, 1 | Two boots share no monotonic clock ([bug 13](bug-013-clock-step-and-missing-partition.md)). Windows start at the same times, although no seed needed that. |
| The source is unavailable just after a fault in its site or a takeover | 1,002 | Elections and drains take time, and so does the [wait for offers](availability-after-promotion.md). |
| An adoption splits a transaction and lists a conflict | – | Bug 4: the new source must accept writes, the sink must not go back, and both must converge. |
| `--overwrite` replaces newer writes and splits their transactions | – | The operator orders it. |
| Six log entries pass the queue's trim threshold | – | They are in flight before the trim, so the queue is still bounded. |
| No rollback erases the only evidence of a lost majority | – | [Undetectable](disk-rollback.md#a-lost-majority-and-a-second-disk-fault), and beyond a minority. |

These came with restores and a fourth site. An independent model reviewed them; they were not counted.

| Exemption | Argument |
|---|---|
| A node reports readiness for 2 s after its site's last disk is emptied | Its failure detection takes that long. |
| A restored source is unavailable while it awaits a sink | The accepted cost of adoption. |
| A former source lists no write that it has offered to a restore, or that came from a backup | The source has adopted or listed it. |
| With four sites, a promotion that has gained a sink displaces a followed source | Both are followed, and neither sink knew of the other. |
| An adoption gives a record that a site holds a new origin | The result must not get a lower origin than a state that the source has shown. The record must be from the epoch of a change of expiry, or a later one. `NoReplacedValueReturns` still checks its payload. |
| A restore's conflict omits earlier offers that left the sum valid | They split no transaction. |
| `EmptySinkContacts` ignores a contact for 100 ms, before a fault at the source, and behind a `Reset` | The withdrawal needs a commit, which a fault can lose. A closed session reads no `Hello`. |
| `EndedCommandNeverActs`: a command with an unknown outcome, or a failed `apply`, acts for 6 s after its end or its site's last fault | The lease is 5 s, and a fault can delay a proposed entry. Open: [bug 27](bug-027-commands-fail-or-act-late.md). |
| A late handover names a site that has left the drained epoch | That site rejects it, and is checked if it does not ([bug 320](bug-320-raised-epoch-refuses-promote.md)). |
| A sink is added without a command | A restore renumbers earlier changes. A source cancels a removal that it has not made, and a sink that of its source. |

Five rules that failed correct runs were [replaced](extended-simulation.md#verdicts-on-failing-seeds).

## Kept in `headwater check`

These were read, not counted. It sees only requests and replies, so some exemptions are limits of observation.

| Exemption | Argument |
|---|---|
| A former source or a reset sink goes back; a reset voids earlier reports; a listed conflict splits a transaction | As above. |
| A write need only begin before the window's end | As for the late reply; the commit time is not visible. |
| A key's writes may fail for 5 s in a cut | An election. |
| A forwarded write around a promotion has an unknown outcome | The reply does not name the source that ran it. The check cannot see such a write lost. |
| An increment with an unknown outcome may explain a count that is also a lost write | Both produce that count. |
| `verify` may differ in a partition with a known gap under `--small-bounds` | One root hash cannot separate a gap from a divergence. The last `verify` has no exemption. |
| Admin commands are repeated until a timeout | They run during faults. This would also hide a failure on healthy sites, which only the simulation checks. |
