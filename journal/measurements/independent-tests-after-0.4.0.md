# Independent tests of release 0.4.0 and of its first fixes

Six independent models tested real processes, each for 30 to 50 minutes, on one host with a load average of 60 to 140. So none could measure a latency or the 2 s lag.

| Build | Part | Finds | What held |
|---|---|---|---|
| 0.4.0 | Recorded histories | Bugs 713 and 693 | 7.5 million writes at 3,400 to 8,000 per second, 14 million checked reads and 9 promotions; one run had five replicas in zones |
| 0.4.0 | Clients and commands | 743 | 37 takeovers with synchronous collections; quarantined collections; 764 scans at a sink; 14,400 messages |
| 0.4.0 | The operator's tools | 690, 691, 692, 694, 720, 740 and 744 | Seven imports from a cluster, five takeovers during `node replace`, eleven backups of sinks, certificate renewal |
| Fixes | Lost writes, `WAIT`, scans and counts | 745, 746, and gaps in 608, 609, 614, 711 and 742 | Seven incidents of about 500 writes; 34 cases of limits in transactions |
| Fixes | Members and the rolling upgrade | A gap in 701, regressions of 611 and 612, and two calls that 0.4.0 lacks | Three rolling upgrades from 0.4.0 with a failover, a rollback and `finalize`: 11,900 transactions |
| Fixes | Disk, heap and overload | Gaps in 602 and 616, and the regressions 722 and 723 | 18 read faults with 147,000 writes; 15 phases of full sinks |

Most finds again came from reading the code. The corrections that followed the last three tests have had no independent test.

## Review of changed tests and proofs

An independent model read every changed test, and the proofs that no fix is possible.

| Subject | Verdict |
|---|---|
| `CatchUpProgressTest` | Eased: progress had to appear within 15 s. The wait is now bounded at 25 s, which is still weaker, and the slower start is unexplained. |
| `NoSilentLoss` | Stricter overall, but it takes a client's `DEL` within the clock offset of an expiry for that expiry. |
| `UnreadableLogTest.repeatedSuspensionsLoseNothing` | It avoids the open case of [bug 721](../bugs/721-second-unreadable-log.md), which has no expected failure. |
| `sinkWithAFullDiskIsTheLastChoice` | Its acknowledged write is restored. It runs without load. |
| Bugs 208 and 741 | The proofs hold. |
| Writes of 0.1.0 and 0.2.0 | A fix is left: keep those groups listed until the operator asks for them. |
| A removed, unfenced source | The proof holds for `start`, but `source_fenced` could stay false. |
| Bug 701 | A fix is left: when the silent member is admitted with new disks, keep `start`, and close the window then. |
| Bug 703 | Holds if the markers went back too. A sink could publish only through its synced marker, which would cover the last seconds. |
| Bug 742 | A trade-off, not a proof: omissions can be avoided at the price of more duplicates. |

## Not explained

- A sink's tombstones exceeded a bound of 16 KiB by up to 12 times, nine times in four runs.
- Three watched transfers got `MOVED` at a healthy source.
- A sink lagged 21 s while large collections were replaced, and a busy source still showed a sink as `disconnected` in 4 of 15 samples.
- In `CatchUpProgressTest`, the sessions of a restarted source node began after 20 s of simulated time, and after 12 s with 0.4.0.

## Leads, from reading only

- After a forced promotion, `WAIT` at a sink that follows the former source may count other sinks from old confirmations.
- An unchanged synchronous write is confirmed from the last acknowledgement. With `synchronous_sink_count = 2`, a leader change during an unconfirmed fork may confirm a write with one sink.
- A forwarded write's wait is counted from when the partition's thread reads it, not from its arrival.
- The repair of a dead node during `node add` can give one zone a majority for a while. A shrinking metadata group may keep an unreachable voter.
- With one replica, a read error in a compaction may disable compactions until a restart. Collections of under four pages may outpace the deletion of pages.
- `init` may reuse a deleted node's certificate. `import` reads a heavily compressed list whole from an origin without `maxmemory`.
