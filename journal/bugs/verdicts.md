# Verdicts on recorded bugs, leads and exceptions

The items are those known at `2aae191` without a reproduction script, and the exceptions that its manual claimed. A bug's own
entry has the details. "Allowed" means that the five promises permit the behaviour. "Not tried" means that
neither the journal nor the commits record an attempt.

| Item | Verdict |
|---|---|
| **Recorded bugs** | |
| 4: adoption splits a transaction | Fixed for a reachable sink ([bug 39](039-promotion-expires-keys.md)). Otherwise impossible: the new source must accept writes, and the sink must not go back. It is listed as a conflict. |
| 5: a source on older disks serves them | Fixed if a sink is reachable; impossible in a cut ([bug 8](008-restarted-source-takes-writes.md)). |
| 8: a former source takes writes back | Fixed after a restart or long pause if a sink is reachable. Impossible in a cut, for a late reply and for purged deletes. Open for pauses below 1.5 s ([bug 8](008-restarted-source-takes-writes.md)). |
| 9: a promotion is undone | Impossible: two sites acknowledged writes. It is reported as `revocable` ([bug 9](009-promotion-undone.md)). |
| 11, 16: a write with an unknown outcome runs late, or a library repeats it | Allowed: Valkey behaves alike. |
| 17: small wrong answers | Two fixed. Expired keys at a cut-off sink are allowed; needless aborts and repeated keys remain ([bug 17](017-small-wrong-answers.md)). |
| 18: without `[security]`, any loopback client is `admin` | Allowed: the documented trust model. |
| 19: Lua lacks security patches | Not reproduced: each patch was compared with the sandbox, and most guards have tests ([bug 19](019-lua-security-fixes.md)). |
| 20: writes stall when a node returns | Open; not reproduced at a third of the original load. |
| 22: TLS handshakes fill a slow link | [Fixed](022-tls-on-slow-link.md). |
| 24: unlimited waits in overload | Fixed, except for blocking commands, `WATCH`, scans and scripts without keys in a stall ([bug 24](024-unlimited-waits.md)). |
| 25: a small node exceeds its memory | Fixed, except for concurrent large writes at the smallest sizes ([bug 25](025-node-memory.md)). |
| 26: a lossy relay is not detected | Fixed ([bug 26](026-lossy-relay.md)). |
| 27: commands fail on healthy sites or act late | Fixed; a crashed `promote` can still act for 5 s ([bug 27](027-commands-fail-or-act-late.md)). |
| 28: steady lag of 16 s | Not reproduced on an idle machine: p99 was 0.23 s in [six runs](../measurements/cost-of-fixes.md). Not tried with steal time. |
| 29: read p99 above 10 ms in a rebuild with a catch-up | [Not reproduced without steal time](029-read-latency-in-rebuild.md). |
| 30 to 32: lag above 2 s with a hung node, a changed delay or a fullsync | 30 was [not reproduced](030-hung-sink-node.md); [31](031-change-of-delay.md) is open for a large rise; [32](032-live-writes-in-fullsync.md) is fixed. |
| 33: incompressible values exceed the link | Impossible: a physical limit. |
| 34: unexplained failures of early builds | Not tried. |
| **Leads** | |
| A diverged follower answers reads | Fixed after an override ([bug 51](051-writes-after-override.md)); not tried with a slow transfer. |
| `WAIT` uses position zero after a leader change | Not reproduced separately; `6aad872` removed that fallback ([bug 103](103-wait-on-uncommitted-position.md)). |
| `WAIT` counts an added sink for a forwarded write | Fixed ([bug 121](121-forwarded-wait-counts-added-sink.md)). |
| A failed `lost-writes discard` or `sink reset` acts late | Fixed by leases, which were tested with other commands ([bug 50](050-delayed-flush.md), [bug 88](088-delayed-pause.md)). |
| A backup after `promote` overstates `complete_through` | Fixed; tested after a restore ([bug 45](045-backup-during-adoption.md)). |
| A promoted seeded sink serves old values | Fixed ([bug 124](124-promoted-seeded-sink.md)). |
| 0.1.0 opens a half-upgraded directory as empty | Fixed from reading the code ([bug 223](223-half-upgraded-directory.md)). |
| A window omits a removed site's writes | [Fixed](window-omits-removed-site.md), except for a promotion that no other site has seen ([bug 155](155-removed-source-in-no-window.md)). |
| A window is final too early after a restore | True for a sink that the restored site learned of late; fixed with [bug 43](043-restore-forgets-added-sink.md). |
| The dry run is narrower than the promotion | [Fixed](dry-run-narrower-than-promotion.md) within one stream. |
| `ClusterClient` sends part of a transaction outside `MULTI` | Fixed by `sendSequence` (`482108a`). |
| A starting node deletes an absent directory's mark | [Fixed](mark-of-absent-directory.md). |
| A returning node receives more bytes than it missed | One cause is fixed ([bug 382](382-repeated-catch-up-entries.md)). |
| `lost-writes apply` hangs in a cut | Fixed ([bug 27](027-commands-fail-or-act-late.md)). |
| **Exceptions in the manual** | |
| Three nodes of a large site can stop a partition | Unchanged by design: they are a majority of its five replicas. |
| Partitions wait after an unclean reboot with another node down | Allowed: a majority failed. The loss of writes after an override is fixed ([bug 51](051-writes-after-override.md)). |
| A source whose disks all went back serves old data | Allowed: no minority. Narrowed as bug 5. |
| A timed-out write runs late or twice | Allowed, as bugs 11 and 16. |
| Lag holds only while writes fit the link | Impossible, as bug 33. |
| Slow CPUs or a hung node raise the lag | Open, as bugs 28 and 30. |
| A sink serves an expired key | Allowed: sink reads may be stale. |
| A sink refuses a foreign or older history | Allowed: promise 3 requires it. |
| Purged tombstones force a reset | Fixed for the source's own purges; open for inherited horizons and beyond a million keys ([bug 10](010-purge-forces-reset.md)). |
| A former source takes back its writes | Impossible, as bug 8. |
| Reads at different sites have no order | Allowed: promise 3 is per sink. |
| A wiped source lets a rival win | Fixed ([bug 2](002-wiped-source.md)). |
| A wiped sink lets a rival win, or goes back | The first is fixed ([bug 3](003-wiped-sink.md)). The second is impossible without a copy, and argued to be so if only the former source has one ([bug 7](007-refilled-sink.md)). |
| A forced promotion takes sinks back | Unchanged by design: the operator overrides the protection. |
| The former source writes on, and the window's end is provisional | Impossible, as bug 8. |
| A paused node replies after the window's end | Impossible, as bug 8. |
| A window omits a wiped rival or an unknown epoch | Fixed ([bug 1](001-window-omits-wiped-rival.md), [bug 76](076-window-of-added-site.md)). |
| A window omits an earlier takeover's losses | Allowed if that takeover reported them; otherwise fixed ([bug 77](077-switchover-drops-window.md)). |
| Adoption or `--overwrite` splits a transaction | As bug 4; `--overwrite` is the operator's order. |
| Purged lost deletes are not listed, and oversized groups are refused | Allowed: they are inside the window. |
| A sink promoted in a fullsync holds no prefix of the writes | Unchanged by design: order holds per key, and transactions stay whole. |
| Promotion is manual, and needs a first fullsync and all leaders | Unchanged by design. |
| A clock jump shifts lag and windows | Fixed except during a reboot ([bug 13](013-clock-step-and-missing-partition.md)). Open for a restored or wholly restarted site with a slower clock. |
| `complete_through` ignores a sink's wipe | Fixed with a link; impossible in a cut ([bug 12](012-wiped-sink-reported-complete.md)). |
| `pending_writes` omits an unavailable partition | Fixed ([bug 13](013-clock-step-and-missing-partition.md)). |
| Writes fail after a fault or takeover; a cut switchover leaves no source | The first is unchanged by design. The second is fixed unless no site reaches the target ([bug 21](021-handover-leaves-no-source.md)). |
| Read p99 exceeds 10 ms | Open, as bug 29. |
| No run has the target's size | Allowed; not tried. |
| Large writes exceed a small node's memory; six entries pass the trim threshold | Open, as bug 25; the second is allowed, since it is bounded. |
| After a cut, a sink catches up from the queue without a fullsync | Unchanged by design: the simulation's `Convergence` checks the result. |
| `SCAN` and `DBSIZE` include expired keys, and `KEYS` is no snapshot | Allowed: the promises are per key. |
| Overloaded requests wait without a limit | Mostly fixed, as bug 24. |
| **Remaining exemptions** | [checker-exemptions.md](../decisions/checker-exemptions.md) has the arguments. |
| A former source's own writes, a late reply, a purged lost delete | Impossible, as bug 8. |
| A needed reset | Open, as bug 10. |
| A reset sink goes back; `--overwrite` replaces writes | By design: the operator's order. |
| A wiped site goes back, lists nothing, or is reported complete | Impossible without a copy or a message (bugs 7 and 12). |
| Lower epochs of fenced sources; a repeated delete; six log entries | Allowed: this takeover lost nothing, and the queue is bounded. |
| Clock jumps | Impossible across a reboot; otherwise open (bug 13). |
| Unavailability after a fault or takeover | By design: elections, drains and adoption. |
| A listed conflict splits a transaction | Impossible, as bug 4. |
| A rollback that erases all evidence is not injected | Impossible, as bug 5. |
| `check`: ambiguous forwarded writes and increments, `verify` with a gap, repeated commands | Open as limits of that checker. |
