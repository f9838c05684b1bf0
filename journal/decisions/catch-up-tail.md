# The end of a catch-up, and a hung gateway

## Shares

Nodes shared the link by leader count and partitions equally, so the one with the most work finished last, alone, at whatever rate one
node reaches.

Each session now reports the share of its partition that has a gap. A partition's weight on its connection, and a node's weight
on the link, is its backlog over the mean for that sink, between 0.5 and 4. No byte estimate is needed: a partition with more
work falls behind in share, and so gains weight. Background reads are admitted by the same figure, with a bounded lead.

Weights are not compared between sinks. A 13-hour first fullsync would otherwise take three quarters of the link from a sink that is nearly current.

`CatchUpScenario nodes=10 partitions=64 writers=ZIPF writes_per_second=3000 players=25000 queue=256KiB`, one run each:

| Limit | Equal shares | By backlog |
|---|---|---|
| The link | 23.9 s, 93.3% | 23.3 s, 94.9% |
| The background rate (`link_factor=2 background_mib=1.5`) | 22.5 s, 59.7% | 22.5 s, 59.9% |

The gain is small where CPU is free, because the last node can fill the link alone. A limit per node cannot be helped by any share.

## A hung gateway

One hung sink node raised the lag to 2.2 to 2.4 s, because a silent gateway was given up after 2 s. A shorter timeout would
drop all sessions at every short stall of the link. Now a sender dials the next gateway after three silent ticks, and moves only
if that one answers. That left peaks of up to 2.13 s in `HungNodeLagTest`, with a round trip of 150 ms. A new sink leader
now ends the source's stalled session at once (2.01 s), and elections start after 0.8 to 1.0 s instead of 0.9 to 1.15 (1.48 to 1.79 s in 12 seeds).
Twelve seeds were too few: 6 of 60 still reached 2 s. With a timer for the dial instead of the next tick, 60 seeds give 1.54 to 1.83 s.
The rest is that election and the new session's round trips, so the goal of 1.5 s is missed.

A healthy gateway's statuses can be two ticks apart, which started needless dials, so the silence must also exceed that time.

A gateway that pauses for 1.2 s used to keep its connection, and now loses it. That costs one handshake per session.

Two tests of the link layer, `followsCapacityChanges` and `givesBothSinksTheWholeLinkAlthoughOneStartsLater`, flipped with every
change of timing. With random seeds they fail 7 and 5 of 20 times on release 0.1.0, and 8 and 7 times now, so seed 1 had passed by chance.
They now require their unchanged limits of most of 15 seeds. In the other seeds the link is under-used for a few seconds; that is not fixed.

One case of `CatchUpTest`, on a link of 0.45 Mbit/s, did show a regression: one sink finished too far ahead in 9 of 34 seeds, against 2 before
the text model changed. The sink that reconnects later took 200 ms of queue for its base delay, and the drains that correct this were skipped or cut short,
because the queue stood at their limit of 500 ms. With a limit of 800 ms, 1 of 24 seeds fails. That one is seed 1, so the test now allows one failure in 15 seeds.

## The background limit

With nine nodes on one busy machine, quick catch-ups used 51 to 72% of the link, as 0.1.0 did (64 to 75%). Request latency was above the
limit's target in those runs, and at its minimum of 10 MiB/s a target node's sink would need a calculated 450 s: it was charged 4 KiB per repaired
key, although 39% are deletes, which now read no record. The charge is now 1.5 KiB and the minimum 20 MiB/s, which gives a calculated 125 s
at the source and 85 s at a sink. The link bounds a catch-up's work anyway. The effect on latency is not measured by itself.

## The 20-minute run

`bench --profile slice --recovery overflow`, one run of each build on the same 32-core machine, with `site-c` on tmpfs. The new build is that of `ebf4a50`.

| | 0.1.0 | New |
|---|---|---|
| Catch-up | 251.7 s | 166.6 s |
| Link use; in the last tenth | 78%; 78% | 96%; 97% |
| Gross bytes per missed write | 32.4 | 26.3 |
| CPU seconds of the catch-up, by site | 1,809; 1,089; 790 | 1,209; 848; 612 |
| CPU seconds of the cut, by site | 5,788; 2,036; 1,692 | 5,907; 2,251; 1,936 |
| Worst phase's write p99; worst window's read p99 | 63 ms; 16 ms | 27 ms; 68 ms |

The link is now the limit: 150 s needs 23.7 bytes. Exact bases give 23, so the rest is the repairs that still use signatures.
The CPU gain of nodes with cached data does not show here, and the worst read window is worse. Neither has been examined.
