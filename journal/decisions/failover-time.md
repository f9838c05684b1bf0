# The time of a failover

## The problem

The first write must follow `promote` within 3 s, and all sinks must be current within 10 s. It took 3.5 to 4.2 s, although [no step scans the keys](recent-changes.md).
A trace of the simulation showed five sequential round trips and a wait before the first key was copied.

## Changes

Simulated seconds to the first write at a round trip of 150 ms, 10 s after the loss of the source (`FailoverDurationTest`):

| | Nothing to copy | 4,000 keys |
|---|--:|--:|
| Before | 1.94 | 2.74 |
| The source's silence is measured during the probe, the probe is not repeated, and the answers are requested with the first promise | 1.28 | 2.12 |
| A donor sends full chunks. They were sized by the rate of its idle link, and had 2 KiB. | 1.28 | 1.94 |

## Real processes

`scripts/measure-failover`, one node per site, 8 reserved CPUs. Times include the start of the command. Unless stated: 32 partitions, 200,000 keys and 15,000 writes/s.

| | Write in every partition, s | Other sink current, s |
|---|---|---|
| The candidate was cut off, and lacks about 25,000 keys: `3f5fce6d` | 3.84; 4.20; 3.78 | 4.3; 4.9; 4.4 |
| The same with the changes, in alternating runs | 2.98; 2.90; **3.29** | 3.6; 3.6; 3.9 |
| The candidate was streaming | 1.65; 1.64 | 4.2; 3.0 |
| It was cut off; one partition, 4 million keys and 5,000 writes/s | 2.63 | 3.0 |

In a further run of the second row, which took 3.3 s, the command started in 0.65 s, the probe and the wait took 0.56 s, the promise 0.42 s, and the copy 1.57 s.
Its requests, replies and repairs each arrived over about 0.5 s, which suggests the slow start of the idle link between the sinks.

A `promote` at the moment of a silent cut also waits until the source counts as lost: 2.7 and 3.2 s in the simulation. That wait was kept, because a source that is only slow can still be drained without loss.

## Listing lost writes

On an overloaded host a former source stayed in `fullsync` for 120 s, with a lag below 3 s and no gap. The listing of its lost writes, and the rollback of an
unfinished repair, took one log entry per slot group, three at a time. With 100 ms of delay per task, the simulation showed the same status, for 16 of the rejoin's 30 s.
One entry now continues in further groups until it is full. That the delay was the only cause on that host is inferred: its logs were not kept.
