# Admission by queueing time

## Problem

Each event loop admitted 8 MiB of unfinished requests, about 2,000, whatever its speed. With disk reads of 4 ms that is several seconds of work.
After [bug 628](../bugs/628-overload-causes-elections.md) such a load caused no election, but partitions still counted as stalled, and their writes got `TRYAGAIN`.

## Options

| Signal | Verdict |
|---|---|
| The latency of requests | Not built. A slow sync or link would lower the limit when deep pipelines are needed most; see [client overload](client-overload.md). |
| The wait for a worker, with a fixed low limit | Not built. It would cap the cached reads of a sink whose workers are busy with a catch-up. |
| The wait for a worker, with a limit that follows the throughput | Chosen |

While the next partition has waited over 200 ms for a worker, the limit falls to the bytes that the loop completed in the last 500 ms, at most by half per period, and never below 256 KiB.
Otherwise it grows by a quarter per period, or to twice those bytes. A connection without unfinished requests is always admitted.

## Results

Three nodes of two cores, 256 partitions, disk reads of 4 ms and 1,024 writes in flight per node, for 75 s. One run each, on a host with three to four times as many busy threads as cores.

| Limit | Writes | `TRYAGAIN` |
|---|--:|--:|
| Fixed | 39,495 | 575 |
| By queueing time | 36,906 | 0 |

One node with reads of 8 ms and 2,048 commands in flight completed 10,745 commands with 10 errors before, and 14,159 with none after.

## What remains

Its mean wait for a worker stayed near 0.8 s, and a partition was silent toward its sink for 3 s in 2 of 15 samples before and 4 of 15 after. So that wait does not come from the depth of the clients' queue.
In 20 stack samples of the three-node run, the workers were writing a checkpoint in 8, reading the expiry index in 5, and loading keys in 4. Those must leave the workers.
