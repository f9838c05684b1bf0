# The rate of a catch-up

The floors below the minimum rate, the probes and the followers' reports were [removed later](repair-pace.md).

## Problem

The background rate fell whenever read p99 exceeded 4 ms, to a minimum of 5 to 20 MiB/s. A catch-up raises p99 that far at once, so the minimum was the rate.
On an idle machine the link was then 35 to 60% used for seconds, with a third of the CPUs idle. On saturated CPUs the same minimum was too high.

## Design

Every 100 ms, instead of 500, a node takes the p99 of that period's requests. They are *slow* above 4 ms and 1.5 times their baseline, and *very slow* a quarter above that.
Write latency counts with a fifth. The node is *saturated* if too little of its CPU set or cgroup quota is idle, or if a device read takes over 2 ms with its queueing.
Too little is 15%, or on few CPUs one of them: an event loop on three CPUs waited a quarter of the time when 1.7 to 2.3 were busy.

| Factor per period | Fast | Slow | Very slow | Lowest rate |
|---|--:|--:|--:|---|
| Idle | 1.3 | 1.1 | 0.8 | The minimum, as before |
| Saturated | 1.1 | 0.7 | 0.5 | An eighth of it |

Only a sink's catch-up goes below the minimum. Replica transfers, backups and the copies of a promotion keep it, because redundancy or writes wait for them.
A sink's node that is saturated and very slow tells the leaders of its replicas, which halve their rates.

Rejected on paper: throttling a sink's repair packets instead of its version replies. It would act a second sooner, but live writes would wait behind the repairs.

## Results

Single runs on an idle machine with 32 cores, unless a range is given. The controller was measured with *very slow* at 1.5 times *slow*.
That build also has store format 3 and the [cheaper exact groups](exact-groups.md#removing-the-cost), so the controller's gain is not isolated.

| Scenario | Build | Catch-up, s | Worst read p99, ms | Write p99, ms |
|---|---|--:|--:|--:|
| `quick`, cut of 45 s | 0.3.0, three runs | 8.1 to 9.3 | 7.6 to 10.8 | 15 to 19 |
| | Controller | 8.0 | 10.8 | 20 |
| `uniform` replay, cut of 25 s, nine nodes on ten CPUs | 0.3.0 | 15.2 | 186 | 261 |
| | Controller | 25.9 | 206 | 212 |
| `uniform`, uncached, cut of 36 s: replay | Controller | 15.2 | 10.9 | 57 |
| The same after an overflow | Controller | 33.3 | 18.1 | 97 |

The uncached runs use the command in [exact-groups.md](exact-groups.md#results). Both runs with 10.8 ms had 2 s of steal time in that window.

- **`quick`.** The link was 98 to 100% used from 3.1 s after the heal until the end. Nothing is sent for 1.3 s: the heal command, and four round trips.
  That is a sixth of this catch-up, and 1% of one after 20 minutes, so the handshakes and the first window were left alone.
- **Saturated CPUs: the target of 100 ms is missed.** Write p99 was 305 ms in the first 10 s with both builds, and then 43 instead of 66 ms. The sinks were at 2 to 5 MiB/s
  after two seconds. But the source was charged only the bytes of its queue rows, so it still filled the link and the sinks' inboxes. It is now also charged 192 bytes per change.
  The JIT compiler is the other suspect: it takes 30 to 45% of a node's CPU time in its first catch-up, at any rate.
- **Uncached `uniform`: 0.42 and 0.92 of the cut, against a target of 0.3.** The link was idle, and the sink used 8.5 to 9.3 cores, with cache misses as the largest part of a profile.
  The limit is not the cause after an overflow: on a busy host without it, a sink repaired about 7,000 keys/s too, and eight background threads instead of four gained nothing (11.4 against 10.9 s).
  The sink made 19,000 reads/s from a disk that both sites shared, and has almost no page cache. That disk is the suspect; its capacity was not measured.
- **`sparse`** ran only on a saturated host, with one node per site, 2,500 writes/s and a cut of 120 s. It took 0.23 of the cut at 65% of the link, and 0.31 at 75% after an overflow.
  Its 29.4 and 48.7 bytes per missed write would take 0.15 and 0.25 on a full link.

Neither the source's new charge nor the factor of 1.25 has been measured. The factor was lowered because the source's p99 stood at 7 to 8 ms for the first 5 s of `quick`.

## Yielding only while it helps

On [separate machines](repair-pipeline.md), all ten sink nodes stayed at the lowest rate for a whole catch-up, some with 2.6 idle cores. There were three causes.

| Cause | Change | Mean rate in `AdaptiveRateLimiterTest`, of the link's |
|---|---|---|
| A sink's baseline dates from the cut, when it applies no writes. Live writes alone then made requests slow. | If requests are slow at the lowest rate, a *probe* holds that rate for 1.5 s. Their latency is then the baseline, for 10 s at first and up to 80 s. | 17%, now over 85% |
| A saturated node halves its rate in a very slow period and gains a tenth in a fast one, so spikes in 12% of the periods stop it. | The same probe, which takes the second highest of ten periods | 23% with spikes in a quarter of them, now over 70% |
| One node per site had lost half of its CPU time to the hypervisor. Its reports throttled all other leaders, and it stayed slow. | A node whose baseline is above 12 ms reports nothing. | |

A result expires because its cause, such as the JIT compiler, can end unnoticed while the catch-up keeps the latency up.

Wrong guess: latency shows every harm. In the next run, a source node had a read p99 of 300 to 600 ms before the heal, bounded by its clients' pipelines. The limit stayed open,
and the site's writes fell by half. Above 200 ms a node now counts as saturated and slow, whatever its baseline. A throughput signal was not built, because a node cannot tell fewer offered requests from fewer served ones.

## What a missed write costs on the link

Bytes that the arithmetic coder spent per missed write and sink, in `CatchUpScenario nodes=1 partitions=8 writes_per_second=1500 players=12500 queue=256KiB`. Live writes are included.

| New records | Deltas of repairs | Deltas of live writes | Keys | Checksums | Versions and flags | Packet and frame headers | Total |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 16.8 | 7.9 | 0.9 | 0.7 | 0.6 | 0.3 | 0.2 | 27.4 |

The protocol adds 7% to the payloads. One checksum per packet would save 2%, but a single wrong base would then void the whole packet, so it was not built.
A new record takes 276 bytes, which only a better model could lower.

After an overflow, `uniform` cannot reach 0.3 on the target's link at any CPU speed: a delta against signatures takes [68 bytes](../measurements/catch-up-bytes.md), which gives 0.41.
A sink now sends [its patch](repair-bases.md#sending-the-sinks-patch) instead.

## The first fullsync

One partition sent 3,600 records of 3 KB per second, which is its window of 2 MiB per round trip. The window is now half of the partition's heap share, from 2 to 8 MiB.
In `FirstFullsyncTest`, one partition then fills over 90% of 128 Mbit/s at 150 ms, instead of 54%. On processes, `scripts/measure-first-fullsync` used 87% of 23.5 Mbit/s, a target node's share, with 150,000 keys on a busy host.
With 400,000 keys on an idle one it used 82% of 100 Mbit/s, at 537 instead of 403 bytes per key, probably because one encoder thread then passes records to zstd.
Both are single runs of under 25 s that include the start of the sessions, so the target of 90% is not shown.

## A floor for nodes that are slow anyway

In the [last runs on 15 machines](../measurements/where-the-time-goes.md), nodes stayed at the lowest rate for minutes with 1.1 to 1.7 idle cores. A catch-up ends with its slowest node,
and that rate needs over 750 s. Among 120 machines with wandering steal time, some are always in that state.

| Cause | Change |
|---|---|
| Above 200 ms a node always fell to an eighth of the minimum rate. Its reads stayed at 200 to 600 ms. | It keeps half. That is about 6,800 keys/s at a sink, where a full link needs 8,500. |
| Steal time comes in bursts, so one saturated period in eight outweighed the others. | The eighth applies only if most periods of the last second were saturated, and the baseline is at most 12 ms. |
| Any of four followers could halve a leader's rate four times a second. | A follower reports only under the same two conditions, and its reports lower the rate to half at most. |

The price is paid by the clients of an overloaded node, which lose the CPU time of that half: about 0.6 cores, by estimate.

Mean rates in `AdaptiveRateLimiterTest`, as shares of the link's:

| Build | Steal time in three of four phases of 15 s, with 15 to 800 ms | 20 ms before the catch-up, and 80 ms at any rate |
|---|--:|--:|
| Before | 57% | Over 90% |
| The higher floor | 76 to 79% | **61%** |
| And probes at that floor | 82 to 85% | Over 90% |

Wrong guess: a higher floor cannot lower the mean. A probe started only at the lowest rate, so a node with a slow baseline no longer measured it again.

On processes, 3 × 1 nodes had 4 or 5 CPUs each. From the heal on, 7 to 14 busy loops ran on the CPUs of the source and of one sink, for 3 to 9 s with pauses of up to 2 s.
Old and new alternated, and the new build had the higher floor but not its probes. The host withheld up to three cores.

| Scenario | Build | Catch-up, s | Write p99, ms |
|---|---|---|---|
| `uniform`, overflow, 12,000 writes/s, cut of 35 s, busy loops | Before | 57.2, 51.0, 50.9 | 381, 477, 103 |
| | After | 50.4, 35.3, 52.2 | 436, 216, 297 |
| `sparse`, 7,500 writes/s, cut of 60 s, no loops | Before | 13.1, 13.3, 10.2 | 40, 54, 17 |
| | After | 13.7, 10.7, 10.6 | 47, 22, 21 |

**These runs show no clear gain.** Reads mostly stayed below 200 ms, where the old probes already worked, and the floor reaches its full value only after 20 s.

## Changes of leader

The sink's coverage is replicated, so a new leader at either site repeats only the packets in flight and the listing of the unfinished slot groups. In `FullsyncLeaderChangeTest`,
a change at the source costs at most 1.1 s of the link, and one at the sink 1.7 s, the protocol's usual overhead included. Nothing was changed.

## CPU time per repaired key

A source with two sinks and 45% of a target node's link share spent 0.4 cores on background reads and 0.3 on encoding, in a profile of 10 s. Of its whole CPU time, retained records took 5.8%,
current ones 4.6%, listings 4.7% and deltas 1.8%. The second sink already gets cached deltas, so sharing the listing too would save under a tenth of the repair's cost. It was not built.
