# A node that crashes or restarts at peak

Three nodes on 8 pinned cores each take 22,500 writes/s and 112,500 reads/s; [the record of the runs before 0.1.0](../measurements/node-runs-0.1.0.md)
has the commands. *Old* is `723a511`, with the server of `0a8641b`, and *new* is `f59369c`. Both used the new generator's retries.
*Wait* is the seconds that the 32 virtual cores waited for the host.

| Commit | SIGKILL at | Wait | Slowest write | Unknown outcomes | Ready after | Other nodes' worst read, write p99 |
|---|---|---|---|---|---|---|
| Old | 21 s | 388 | 1,237 ms | 14,569 | 14.5 s | 104, 104 ms |
| New | | 13 | 230 ms | 5,092 | 6.5 s | 14, 18 ms |
| Old | 31 s | 2 | 1,155 ms | 16,489 | 11.4 s | 68, 30 ms |
| New | | 42 | 262 ms | 5,921 | 8.8 s | 32, 37 ms |
| Old | 41 s | 161 | 1,327 ms | 17,370 | 8.6 s | 56, 108 ms |
| New | | 37 | 232 ms | 5,550 | 9.0 s | 12, 18 ms |

## Failover

Followers now campaign when their leader's connection closes, 100 ms apart in an order that varies with the group. The
pre-vote still protects a live leader, and reads use no lease, so this affects no guarantee. A shorter election timeout
was rejected, because busy machines delay heartbeats.

By itself it gained little: 1,196 ms became 1,057. The wrong guess was that SIGKILL closes sockets at once. Clients kept
sending for 0.6 s, probably because the kernel first frees the process's 4 GB. After the nodes moved to huge pages
([node-cpu.md](node-cpu.md)) that time fell to about 0.1 s, and the failover to 0.24 s.

Other partitions still lose their p99 for one window. A p99 over 10 s tolerates 100 ms of disturbance, and the waiting requests
arrive at once, on shared pipelined connections. The generator also rebuilt a 3 KB value for every retry; it now keeps the command.

## Graceful stop

The old node handed its partitions over and closed its connections at once, before clients had been redirected. A rolling
restart left 2,573 attempts with an unknown outcome, and its slowest write took 3.7 s on a busy host.

The node now closes its port, answers until no request for a key has arrived for 200 ms (at most 3 s), and closes each
connection after its last reply. It also leaves the replica lists, so that `READONLY` clients move. Two runs had no
unknown outcome. Their slowest writes took 236 and 1,368 ms; the difference is not explained.

## Restart

A restart took about 1 s to end the old process, 3.8 s to start the JVM and read the log, and then the replay, at about
130,000 writes/s on 6 cores. A write takes 200 bytes of log, and the memtables of an 8 GiB node held a million writes. So the
time depended on when the last flush had been: 8.3 s just after one, and 12.9 s in another run.

Replay time follows the number of writes, so the store now flushes every 300,000 key changes. A lower byte limit on the log
was rejected on paper: it would flush a bulk load of large values far more often than needed. The price is three times as many
flushes under small writes; its effect on compaction was not measured by itself.

Not done: reading the log while the store opens would save up to 1.2 s.

## Pinned threads slowed the restart

Each pair of rows alternated. The first pair of SIGKILLs came at 21, 31 and 41 s, and the second at 21 s. The host was busy in the
first run of the first pair (wait 237 and 329 s). No completed run had a wrong answer.

| SIGKILL | Slowest write, ms | Ready after, s | Other nodes' worst read p99, ms |
|---|---|---|---|
| `00252f7`, default placement | 277, 229, 320 | 10.6, 8.1, 7.7 | 15, 16, 14 |
| `c1af521`, pinned | 201, 173, 222 | **65.6**, 15.0, 13.5 | 24, 30, 4.5 |
| `c1af521`, pinned | 163, 165, 197 | 23.4, 13.5, 26.3 | 7.2, 4.1, 5.2 |
| `606b9d0`, pinned | 172, 184, 199 | 12.6, 12.9, 11.2 | 18, 5.6, 4.5 |

With default placement, `c1af521` was ready after 11.1 s; two more such runs were lost to a run timeout that was too short.

| Rolling restart | Slowest write, ms | Ready after, s |
|---|---|---|
| `00252f7`, default placement | 274, 205, **1,729** | 7.1 to 11.1 |
| `c1af521`, pinned | Two runs exceeded the run timeout; **2,474** | 9.2 to 14.6 |
| `c1af521`, pinned, C2 compiler at normal priority | 87, **2,949**, 112 | 11.2 to 15.6 |
| `c1af521`, default placement | **1,843**, 125, 118 | 9.8 to 14.3 |

- **The JIT compiler starved.** It ran as `SCHED_IDLE` on the worker CPUs, which the replay keeps busy. `606b9d0` lets it use
  the request CPUs.
- **Pinning was not the only cause**, as first guessed: default placement is 4 s slower too. Readiness waits until every partition
  has its preferred leader, or for 5 s after the replay. Leaders now return over 40 s, so that timeout always expires. This follows
  from the code and was not isolated.
- **The stall is older than both changes**. In two runs it began in the window of the first stop, mainly at
  the second node.

## A node led before it had applied the writes that it missed

A replica counted as replaying only after it had read entries from disk. A graceful stop flushes the store, and 5 s of
missed writes are 22 MB, which fit in the log's 32 MiB cache. So the restarted node accepted leadership at once, with more than a
second of work queued. Partition 0 has the shortest transfer delay, prefers the first node, and is handed to the second. The
second node held its requests until the new leader served, which blocked the pipelined connections.

With a log line added to `df3a4a0`, the one run of three that stalled showed group 0 serving 1,423 ms after its election. No other
election exceeded 150 ms. `RestartTest` reproduces it. Two guesses were wrong: a quorum that waits for the previous
node, and a connection timeout.

`b1d0ded` starts a replay also when a voter's log lacks committed entries, and ends it by time (`ReplayTracker`). The former limit of
64 KiB per group could hide most of a second of this load. A rule for every backlog was rejected on paper: a busy
sink would keep leaving the replica lists. Readiness now waits for the replay, and not for leaders that a loaded peer holds.

Earlier readiness made read p99 worse, probably because the next stop moved a third of the site's load to a colder JVM at once.
`1bd170a` spreads a loaded node's handover over 1 s, and the stop takes that much longer. No other period was tried.

Each pair of rows alternated. No completed run had a wrong answer.

| Rolling restart | Wait | Slowest write, ms | Ready after, s | Worst node's read p99, ms |
|---|---|---|---|---|
| `df3a4a0` with that log line | 386, 4, 4 | 122, 125, **1,737** | 9.7 to 14.8 | 52, 63, **1,401** |
| `df3a4a0` with the change of `b1d0ded` | 90, 1, 1 | 213, 230, 236 | 6.9 to 9.9 | 110, 79, 101 |
| `b1d0ded` | 19, 0, 2 | 301, 184, 206 | 6.3 to 12.6 | 174, 67, 68 |
| `1bd170a` | 1, 1, 63 | 115, 96, 92 | 7.4 to 9.7 | 23, 19, 17 |

| SIGKILL, pinned, `--settle 40s` | Wait | Slowest write, ms | Ready after, s | Other nodes' worst read p99, ms |
|---|---|---|---|---|
| `df3a4a0` | 394, 237, 2 | Run timed out, 272, 169 | 16.0, 14.1 | 93, 9.0 |
| `f99dc05` | 227, 145, 208 | 231, 303, 283 | 12.7, 10.5, 12.0 | 52, 124, 34 |
| `f99dc05` alone, repeated because the host had been busy; `--settle 3s` | 84, 17, 73 | 175, 213, 184 | 7.1, 7.1, 6.8 | 9.9, 6.0, 10.6 |

`LocalLeadership` keeps its two ways to pace transfers. The restart's delay per partition would add up to 40 s to a move. The
rebalance's rate per node would not pace a restart in a large site, where each peer returns about one partition.
