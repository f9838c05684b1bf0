# A benchmark at the target's key count

## Problem

Every published run had at most 6 million keys, all cached, and most had pinned nodes. One of the target's nodes leads 50 million
keys and has a tenth of its data as memory. With that many keys, the same differences took six times as long to repair, and no
benchmark showed it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| 50 million keys | Game values need 130 GB per node. | 2 million game keys and 48 million of 128 bytes. Groups of 250 share a hash tag, so one `MSET` loads and one `MGET` compares each. |
| Final comparison | `verify` takes a second, but relies on the hashes under test. | Every key through the client protocol |
| Limiting the page cache | A cgroup evicts the least recently used pages, but needs privileges, does not count pages that another process cached, and must be entered before each start of a node. | `cachestat` and `posix_fadvise` every 100 ms. Evicting whole files at random is harsher than a cgroup. The sum can overshoot between two evictions, so its peak is a validity condition. |
| Nodes of another build | Starting its classes from this build's `local` breaks when the start-up protocol changes. | Its own `local` commands. This build's nodes start through the same commands, so both get the same sessions and JVM options. |
| CPU per read | The difference between runs with and without reads includes their different compilation. | Phases of one run, with writes alone and reads alone |

A copy of preloaded sites needs a new path: at a path that it has used, a node rightly takes the older log for a rollback of its disk.

## Reports that flattered

- A condition that was not measured left the run valid.
- Write p99 covered the whole run, of which the cut is 70%.
- The queue's size was a mean over the nodes, without retained records.
- The summary gave repair bytes only net of new writes, many of which fullsync withholds.
- The label gave the load but not whether the data was cached.

## Release 0.1.0 on the new runs

One run each of `442d25f`, unpinned, on an otherwise idle virtual machine with 32 AMD EPYC cores and 62 GiB. Every answer was right and every
final comparison exact. The three runs under load are invalid: each missed both latency limits. 0.1.0 lacks the metric for `queue_bytes`.

**`--profile slice --recovery overflow`.** The disk had room for only two nodes, so site-c's files were in memory. The source and site-b peaked
at 2.18 and 2.08 of their 2.26 GB, page cache included. A node had 6.7 GB on disk after the preload, and at most 9.0.

| | |
|---|---|
| Preload; final comparison of 50.6 million keys at three sites | 395 s; 371 s |
| Catch-up; ÷ cut | 251.7 s; 0.21 |
| Link use; in the last tenth | 78%; 78% |
| Bytes per write; per missed write, gross and net | 27.1; 32.4 and 26.7 |
| CPU seconds of the catch-up at sites a, b and c | 1,809; 1,089; 790 |
| Cores of the source: steady; catch-up | 4.8; 7.2 |
| The source's reads from disk: steady; catch-up | 95 MB/s; 150 MB/s |
| Write p99: steady, cut, catch-up, afterwards | 21, 25, 30, 63 ms |
| Windows with read p99 above 10 ms; the worst; the worst echo p99 | 12 of 163; 16.3 ms; 2.6 ms |

Wrong guess: a 60 s cut had taken 0.54 of its duration to repair, and the long cut was expected to be as bad. The scans cost the same for
any cut, so a long one hides them.

| `key-count` | 400,000 keys | 50 million | Ratio |
|---|---|---|---|
| Catch-up, s | 3.24 | 35.9 | 11.1 |
| Source CPU, s | 11.3 | 137.4 | 12.2 |
| Source MB read; read calls | 39; 13,753 | 5,349; 1,928,973 | 136 |
| Sink CPU, s | 20.1 | 59.9 | 3.0 |
| Link MB to the sink | 4.80 | 5.26 | 1.1 |

**`--mode cpu --warm-up 60s`.** 979 µs per write over nine nodes, of which 458 at the source; 97, 94 and 91 µs per read at the three sites.

**`--shared-connections`.** Read p99 at the source was 25 ms over the run. The worst window of any site had 215 ms, and the echo probe's 63 ms. The catch-up took
23.6 s, with the link 73% used, and 56% in its last tenth.

`slice` with `default` recovery was not run.
