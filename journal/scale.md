# What grows with the node count

Idle sites of `NodeCore`s in the simulator, measured for 3 virtual seconds once the sinks stream.

| Sites × nodes | Partitions | Ready after | Events per node and second | Bytes/s from a source node inside its site | Bytes/s from the source to all sinks |
|---|---|---|---|---|---|
| 3 × 5 | 32 | 0.4 s | 2,123 | 29,102 | 4,775 |
| 3 × 40 | 256 | 0.4 s | 2,521 | 77,436 | 38,070 |
| 2 × 200 | 1,024 | 0.3 s | 3,492 | 26,350 | 85,764 |

The polling for readiness had ended before the measurement. Per-node work grows by two thirds from 5
to 200 nodes. Idle link traffic follows partitions × sinks, about 75 bytes/s each, which is 0.03% of
the link at the target size. The bytes inside a site are not monotonic, and that was not investigated.

## Under load

Placement puts a site's nodes into disjoint sets of five, so 40 nodes behave as eight sites of five: Raft messages,
read-index rounds and link batches per node do not depend on the site's size. At equal load per node, the
control threads grew from 0.02 to 0.04 cores, and a node's whole CPU by 10%.

| Run | Result |
|---|---|
| `LargeSiteSimulationTest`: 3 × 40 nodes, 256 partitions, random faults, at most 40 writes/s | 12 seeds passed in 26 minutes, three of them with promotions. Four seeds at once exceed a heap of 28 GB. |
| 3 × 15 processes on one machine with 8 cores, 200 writes/s, a 20 s cut | Exact; caught up in 7.4 s. The machine was overloaded. |
| 3 × 40 machines | [separate-machines.md](separate-machines.md) |

Bytes per write depend on the rate per connection, not on the node count, because each frame has a fixed cost:

| Writes/s that a node leads | 300 | 1,500 | 1,500 | 2,500 | 5,000 | 7,100 |
|---|---|---|---|---|---|---|
| Nodes per site | 40 | 40 | 5 | 5 | 5 | 5 |
| Bytes per write and sink, with TLS | 39.6 | 28.9 | 29.1 | 27.5 | 27.3 | 26.7 |

## Handshakes saturated the link after a cut

A disconnected link made six attempts a second, each with a timeout of 3 s. Three sites of 40 nodes have 160 such
links, so they started 960 TLS handshakes a second. On a link of 10 Mbit/s none finished for 80 s, until the
cap was lifted and the load stopped. The emulator's machine was busy too, so the cap may not have been the only limit.
Idle sites of five nodes reproduce it:

| Link | Before | After |
|---|---|---|
| 1.25 Mbit/s | Not streaming within 45 s | Streaming after 18 s |
| 0.4 Mbit/s | Not within 45 s | Not within 45 s |

The fix has two parts. The period of the attempts grows with the site, so 40 nodes dial as often as five; that costs
them up to 2 s after a heal. And the period doubles, up to 16 s, whenever a handshake times out after the other end
has answered. The table shows the second part alone, because the first changes nothing for five nodes. A backoff after
every timeout was rejected, since it would delay the reconnection after each silent cut.

The failure at 0.4 Mbit/s remains. Probably the first messages alone fill that link, so no answer arrives to start the backoff.
Forty nodes were not run again at 10 Mbit/s.

## Faults at 40 nodes

Two [earlier runs](separate-machines.md#faults-at-40-nodes) did not complete a failback. The third, which `docs/performance.md`
reports, did. It used machines with 2 cores and the machines' own network delay and partitions instead of `link-emulator`.
A rehearsal on 3 × 3 machines had no violation either. Its power loss of the source came too late for the check to
promote, so the failover was rehearsed in a second check.

- `check` reported that the loss window began 3.8 s before the loss; by the time of the power loss it was 0.7 s. The check took the
  end of a round of probes as the source's last answer, and that round had waited 3 s for a dead node. It now takes the answer's own time.
  The earlier run's 2.7 s may have the same error.
- During the fullsync on the saturated 40 Mbit/s link, `status` at both ends alternated between `fullsync` and `disconnected`
  for 25 s. The source logged one lost link in that time. The cause was not investigated.
- Without any fault, `status` showed up to 17 source partitions as unavailable in single samples during the preload, and 6 just after the heal.
  Four of the sink's were unavailable for about 5 s while the replaced node was refilled. The nodes have only 2 cores; the cause was not confirmed.
- `SourceAvailability` checks nothing with `--site`, because the history does not say when the faults were.

## The tools

- `check` asked every node for `status` twice a second, and each request reaches every node. It now takes ten samples per site and second.
- `check` sent replica reads to random nodes. With 40 nodes, 64% of its operations had no effect. They now go to replicas.
- `bench --start-at` lost runs whose preload was late. The generators now wait for each other through two keys at the source.
- `link-emulator` on a generator's machine raised that generator's `PING` from 4 to 35 ms with 40 nodes, so it got its own machine.
- `bench --merge` needs the recording of every process, so the loss of one generator's machine loses the report.
