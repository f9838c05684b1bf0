# Routing between sites

## Problem

With only the path between the source and one sink cut, that sink received nothing, although it reached the other sink.
The optional [relay](relay.md) delivered its writes, but acknowledgements went only direct, so `status` said `disconnected` and the queue grew.
With six sites the source sent five copies, or the one relay sent four.

## Design

| Question | Rejected | Chosen, and why |
|---|---|---|
| Layer | Cascading sessions, in which a sink is the next one's source. Lag, tombstones and promotions would depend on a third site. | The link. Sessions, forwarded writes and site messages stay end to end, and all of them get both directions. |
| Hops | Link-state routing over any number | One relay. It has no loops and one credit window, and a tree of fan-out 2 covers seven sites. |
| Evidence for a path | The relay's credit, with session-level probes to tell a lossy relay from a dead sink (bugs [26](../bugs/026-lossy-relay.md) and [195](../bugs/195-healthy-relay-suspended.md)) | A probe that the destination's gateway answers back over the same connections. It also shows that both sites list the origin. |
| Detection | Silence, after 2 s. A cut of only the sending direction took 5 s, because the gateway's heartbeats still arrive. | An overdue acknowledgement: probes at 200 ms, a change at 450 ms, and 1 s more on a congested connection. |
| When to change | Whenever the path in use is down | Only to a path that has answered since, and has worked for 1 s. So a pause of a whole site, or a cut of over a second, changes nothing, and the benchmark's catch-up stays direct. |
| Packets in flight | Retransmission in the link. Duplicates would have to be removed at each leader. | They are lost, and the sessions resume: two round trips. |
| The tree | By measured capacity, which is unknown on an idle link | By the order of `replication.sites`. A relay whose queue alone limits a sink for 10 s is bypassed for 5 minutes. |
| The statement cache | 32 MiB per connection, negotiated at the handshake | A size in each frame: 0 unless sinks share the connection, and divided among the connections of one gateway |

Three healthy sites exchange no probe and no credit. A frame is one byte longer.

## The lag during a change

Round trips are 80 ms from A to B and 150 ms to C. The figures are the highest `lag_seconds` that C reported in `PartialLinkFailureTest`, in simulated time.

| Step | Highest lag |
|---|---|
| First version | 2.02 s |
| The sink holds its `Hello` while its own path is late, and a probe's reply is evaluated at once. Before, the `Hello` could enter the dead connection. | 1.93 s |
| No batching for 1 s after a change | below 2 s; not measured by itself |

Real processes then showed what the simulation's small load had hidden: the relay's idle connection starts with a window of 8 KiB, and needs about five
round trips to reach a node's 200 KB/s. A probe now carries twice the rate of the failing path, and the relay widens its window before the packets come.

The first version also sent that rate over the late path itself. On a full second hop this refilled the queue, and cut the sinks' shares of the link from 0.98 to 0.86.

A wrong guess: a path was taken as failed only if a tick saw it stalled. A failover between two ticks then returned after 45 ms. A run of `check` on overloaded CPUs showed it.

## Results

All real runs were on eight cores of a busy virtual machine. They missed the latency limits, as the echo probe did, and every answer was right.

**A broken path.** `bench --mode steady --nodes 3 --write-rate 3000 --read-rate 3000`, once, with a cut of both directions and of each one, before probes carried a rate.
The highest lag that the benchmark measured was 1.68 s. `status` never understated it, and reported up to 2.07 s for a moment. On the relayed path it showed 0.5 to 0.6 s.

**The catch-up of two sinks.** `bench --nodes 1 --write-rate 1000 --read-rate 0 --keys 8000 --cut 40s --link-mbps 1.5`. The three columns ran at the same time, twice.
The simulated rows are `CatchUpScenario nodes=1 partitions=8 writes_per_second=1000 players=3000 cut_seconds=40 link_factor=0.48` with seeds 1 to 3.

| | Before routing | Default | `max_direct_sinks = 1` |
|---|---|---|---|
| Catch-up, s | 14.0, 13.4 | 15.1, 17.3 | 10.1, 8.9 |
| The source's bytes per missed write and sink, gross | 27.3, 27.4 | 28.5, 35.3 | 15.8, 13.6 |
| Simulated catch-up, s | 13.7, 12.9, 13.3 | 13.7, 13.1, 13.1 | not run |
| Simulated bytes | 30.7, 29.5, 30.2 | 30.7, 29.7, 29.8 | not run |

The default runs changed no path, and the simulation shows no cost. Both real runs were slower all the same. The encoder compresses less when it waits for a CPU, which may explain that; it was not confirmed on an idle machine.

**Six sites** were measured only in `RelayTreeTest`: no site sends over 2.1 copies, with no path cut and with each of seven.

## Limits

- Probes share their connections with the packets, but not the codecs. A relay whose decoder or encoder [stalls](../bugs/026-lossy-relay.md#after-routing) is therefore bypassed only after 5 s.
- Two failed paths can leave a sink three hops away, and it is then disconnected.
- A return to the direct path restarts the sessions too, which adds about 0.6 s to the lag.
