# When a site counts

## Problem

Five losses and wrong answers of 0.4.0 (bugs 600, 610, 611, 612 and 615) each counted a site for something that it did not hold.

## The rule

A site counts for a position only after it has confirmed that position with its current disks, in the current epoch.
"Exact" does not imply that: it says that the site equals its source at *some* position.

| Place that counts sites | Condition | Before |
|---|---|---|
| Addition of a voter (`SourceRules`) | `CatchUpBarrier` | Exact in this epoch: bug 600 |
| Admission of a learner, and its addition (`AdmissionRules`) | `CatchUpBarrier`; the source knows the served epochs | Exact in this epoch: bug 611 |
| Lease (`LeaseVoter`) | Voter and member | Member: bug 610 |
| Failover ballot, stored mode, commit of the members, confirmed addition | Voter and member | The same |
| Quorum and donors of a promotion | Member whose partition is no learner. An epoch without a majority also uses learners. | The same |
| Raise of the epoch | Voters, or all members | The same. A raise adds no data, and with all members no other source exists. |
| Synchronous write, `WAIT` | Committed member, no learner, position in the current epoch | The same |
| Read of a synchronous key at a new source | A voter has its group in the new epoch | None: bug 612 |
| `complete_through` of a source's backup | Its lease, or the marks that a majority has confirmed | The current time: bug 615 |
| Removal of a sink with synchronous keys | Another streaming member has confirmed a later mark | The same |

## How the source knows that a site has caught up

| Option | Result |
|---|---|
| Store each partition's position at the addition and at the last removal, and compare the site's report with it | A position per partition in the metadata and in each report, and a new format |
| Clear `exactEpoch` at the sink when it is added | It misses a sink that is exact and lags when another sink is removed. |
| Wait until the lag is below a threshold | A slow link never passes, and any threshold can lose writes. |
| **Note a time, and wait until the site's `complete_through` has passed it in every partition** | Chosen. Marks already prove this without a clock, any constant lag passes, and nothing is stored. |

A partition leader with an older directive could still count a removed sink after that time. With synchronous keys, the barrier therefore first makes every partition require the current revision.

One guess was wrong: that a seeded learner could be admitted while it replays the queue, below what it had served. Two scripted attempts without the barrier showed no such read.
The barrier covers every admission anyway, so that this does not depend on how a gap is closed.
