# Independent promise check

## Problem

The simulation and `headwater check` were written together with the product, so they can share its wrong assumptions.
A model that wrote none of that code checked the manual's promises with a Python client and checker of its own. They are not in this repository.

## Method

Three `local` sites run rounds of 20 to 80 s of load, each with new keys and one scenario. Each site has 22 clients. They record
every request and reply, and status samples. A round ends with a read of all its keys at every node.

- Most keys are append-only logs of unique tokens, so one read shows the order of all writes in it, and no search for a linearization is needed.
- Transfers conserve a sum, through `MULTI`, `WATCH` and scripts. Some scripts are slow, and some fail after their first write.
- Other keys are an item that a script renames; a hash, a set and a sorted set with equal members; values of 1.2 MB;
  and plain, reordered or compressed JSON that is overwritten, and then deleted or left to expire.
- Each site has its own sequence of node faults, concurrent with cuts and promotions.

## Results

At `5393797`, 32 rounds had **no violation**. They had 372,424 acknowledged writes (104,974 scripts, at least 70,955 forwarded,
4,316 on large values), 2,042 unknown outcomes and 2,029,120 reads.

| Promise | Assertions |
|---|--:|
| Acknowledged writes survive | 311,109 |
| Source reads are current | 996,745 |
| Writes keep real-time order, and replies match that order | 12,262,845 |
| No write runs twice, forwarded ones included | 284,150 |
| Refused writes and failed scripts have no effect | 16,443,865 |
| `WATCH` compares at the source | 347,173 |
| All replicas of all sites become equal | 234,447 |
| Without faults, sinks lag by at most 2 s (one round) | 79,044 |
| Reads of a log or collection never go back | 8,551,675 |
| No deleted or expired key returns | 830,842 |
| No key expires early or returns to an older value | 8,588,800 |
| The source returns no expired value | 13,149 |
| Transactions and scripts are whole at every site | 1,225,236 |
| A promotion loses only writes in its window; 17,560 key writes were lost | 114,155 |
| Their keys are in `lost-writes list` | 17,360 |
| `lost-writes apply` replaces no newer write | 3,071 |
| The source accepts writes during cuts | 60,217 |
| A sink has every write before `complete_through` | 3,130,517 |
| `lag_seconds` and `pending_writes` never understate | 24,913 and 592 |
| A site reads its own acknowledged writes | 3,130,517 |
| After `WAIT 2`, all sites show the write | 523,622 |
| A restored backup has every write before its `complete_through` | 1,941 |

356 reads showed part of a transaction, all in slots that the promoted site reported as conflicts.

The faults were 29 cuts, 51 kills of a node or site, 5 SIGTERMs, 14 pauses, 14 isolations, 19 emptied disks, 13 older disks,
15 simulated reboots, 11 promotions and 9 switchovers.

| Rounds | Settings |
|--:|---|
| 8 | Defaults |
| 7 | Forwarding |
| 7 | Forwarding, a queue of 256 KiB |
| 4 | The same, with five nodes per site and the relay |
| 6 | Forwarding, a queue of 128 MiB and 1 MiB of log retention; 117 replicas were updated in place |

**Each rule can fail.** 34 corruptions of passing histories, at least one per rule, were all detected by the expected rule.
On release 0.1.0, the first round with a cut found 36 reads of partial transactions.

**Not covered:** power loss, clock jumps, TLS, membership changes, a small tombstone bound, two promotions in one round,
convergence within one fullsync, publish/subscribe, blocking pops, and more than about 600 writes/s.

## What failed

- **One fault of the product**, which 0.1.0 has too. After a pipelined `WATCH` got `MOVED`, the connection's next transaction
  returned nil and wrote nothing, even seconds later and without a `WATCH`. `693aa41` fixed it. 76 rounds on builds between that and the final one passed.
- Two runs ended early because their ports were in the ephemeral range, and a restarted node found its port in use.
- The first long outages wrote 240 MB, which fits the log, so they passed without any update in place. They now write 760 MB.

## The faults of 0.1.0, on both releases

Each reproduction ran on real processes of both builds.

| Fault | 0.1.0 (`442d25f`) | `5393797` |
|---|---|---|
| 1. Emptied sink | nil, and `/readyz` 200 | `LOADING`, 503 |
| 2. Source without all or most disks | nil, or the old value; `sink reset` is accepted | `LOADING`; the reset is refused |
| 3. Second promotion | A deleted key returns in 4 of 5 runs | 0 of 5 |
| 4. Partial transactions in a catch-up | 25,195 of 53,000 reads; with an overflow, 47,587 of 77,000 | 0 of 63,600; 0 of 65,600 |
| 5. `lost-writes apply` | Duplicates an item, undoes a `DEL`, applies a declined write | None of these |
| 5. Adoption splits a transaction | Not reported | Reported as a conflict |
| 6. `promote` with a reachable source | 57 of 1,608 writes lost | 0 of 2,524 |
| 7. `SCAN` while leaders move | 13,327 of 20,000 keys | All |
| 7. Isolated node | Claims all slots | Claims none |
| 7. GLIDE, node-redis with replicas, ioredis in a restart | Wrong scan result, closed client, 34 errors | No error |
| 8. Failed `fdatasync` | An acknowledged write is lost | It is kept |
| 9. Large `MSET`s | Crash loop; a backlog stops a sink | Refused with the limit |
| 9. Slow readers | A node exits | None exits |
| 10. Full disk | A node keeps its partitions, or never leads again | It hands them over, and recovers |
| 10. Unreadable sector, quota, locale, `noexec`, descriptor limit | Nodes exit | None exits |
| 11. Idle partition beside 30 MB of live data | Up to 1,249 MB of files | At most 174 MB |

RocksDB's early flush (fault 8) and Lettuce (fault 7) were not reproduced.
