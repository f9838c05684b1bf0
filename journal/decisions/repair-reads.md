# The reads of a repair on a node with 8 cores

## Problem

On separate machines, `full` filled the link, but `slice` did not ([runs](../measurements/catch-up-runs.md)). After a 20-minute cut it took 217 s with an
overflow. Without one, the link was 20 to 70% used, and the sinks were not current after 330 s. The source needs 4 of its 8 cores for
uncached requests and 0.6 for the machines' network, and the hypervisor withheld up to 2 more.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| Record blocks bypassed the block cache. A block with four new records was read and decompressed eight times, for two sinks. | Record reads were about half of the background threads' native samples. | Snapshots fill the cache. |
| The listing looked up every key in the retained snapshot, once per sink. The bases were then read one by one, on four threads. | The same CPU use gave 60% of the link, against 90% after an overflow. | A snapshot that lacks under 1 in 500 changes is assumed to have every small base. A chunk's bases are read in parallel. |
| A sink found a staged change by a seek, which passed the deletion markers of all published ones. Pipelined writes to one slot count as a transaction, so about 1% of the keys are staged. | A sink's read calls grew from 5,000 to 53,000 per second. Two sink nodes of a quick run spent 1.9 cores in background threads. | A point read: at most 18,000 calls per second, in a shorter run. |
| At the minimum background rate, the records of both sinks needed a calculated 165 s. | After the first three changes, the limit stayed at its minimum and the link at 80%. | A repair is charged a third of its record. |
| A `tree rebuild` queues 4 MiB of tasks for each 0.3 MiB of repairs. | Calculated | Scrubs start one task per 200 ms while other background work reads. |

A 300 s cut with an overflow took 60 s (0.20) with the first three changes. With all five, and with [bases on an unfilled link](repair-bases.md#bases-that-were-not-used),
a 240 s cut took 31 s (0.13) in both recovery modes, one of them during a rebuild. These are single runs, read from progress lines, with 1.5 and 0.2 cores of
steal time. The changes were not measured one by one. The ratio did not hold for [20-minute cuts](../measurements/catch-up-runs.md#20-minute-cuts), which took 182 s, 239 s and over 330 s.

The lower charge lets a repair on a much faster link read 60 MiB/s of records while requests are slow, instead of 20.

Not adopted: the source collects garbage six times per second in a catch-up, for 0.47 cores. A heap target of 600 instead of 430 MiB gave 0.33 cores, at a
lower rate of repairs, and took 130 MiB from the page cache.

## Work that stays per sink or on the consensus loop

These figures are from the `full` overflow run at `4277b2c`, in which a node repairs at two thirds of a target node's rate.

| Thread, in cores | Steady | Catch-up |
|---|---|---|
| Consensus at a source node | 0.25 to 0.33 | 0.23 to 0.28 |
| Consensus and clients at a sink node | 0.29 to 0.38 | 0.28 to 0.38 |
| Both encoders of a source node | 0.08 | 0.39 to 0.46 |

Forwarding adds no measurable load to the consensus loop: it only passes encoded batches on, and none of 660 samples of that thread was in
`PacketRouter`. But with three nodes most packets reach their leader directly; with 40, nearly all are forwarded, and that is not measured.

Entropy coding once for both sinks would save 0.2 cores there, and 0.3 of 5.3 in `slice`, but no time, since the link is full. It would also
[tie the sinks together](repair-bases.md#once-for-both-sinks), so it was not built.
