# Relay through the first sink

[Routing](routing.md) has replaced this option. It keeps the statement cache and the flow control.

## Problem

Both sinks share the source's link, and receive nearly the same bytes. The first sink's outgoing
link is idle.

## Options

**Chained sessions**, in which the first sink acts as the source of the second, were not built. The
second sink's lag, tombstone confirmation, history checks and takeover would all depend on a third
site, and a fallback would need a fullsync between different pairs.

**Routing in the link layer** leaves the replication protocol unchanged. The source sends the second
sink's packets over its connection to the first sink, whose gateway passes them on. Both ends of that
connection keep the last 32 MiB of statements, and a repeated statement becomes a reference: about 4
bytes for a run of them. If only the header differs, as it does when one session names a key and the
other refers to it, the payload alone is a reference. Replies go direct. The direct connection stays
open, so a fallback costs one session handshake.

The price is CPU: the first sink encodes the second sink's traffic again.

## Keeping two sessions within the cache

In the stream both sessions send a write within one batch interval. In catch-up they are independent,
and the cache holds only seconds. `SessionArbiter` gives a full connection to the session of the
partition that has sent fewer *literal* bytes. One that trails sends only references, so it keeps
priority until it has caught up. A session that is not asking for capacity delays nobody, so a
stalled sink does not slow the other. The gain of this rule was not measured by itself.

## Flow control of the second hop

`RelayTest` in the `link` package, in virtual time, with 8 Mbit/s and incompressible statements. A
share is what a sink receives ÷ the source's capacity; without the relay it cannot exceed 0.5 for both.

| Design | Equal hops: shares | Second hop at a quarter: relay's queue |
|---|---|---|
| On/off: the gateway reports a long queue | 1.04, 0.99 | 774 KB, which is 9 s |
| Credit of 1.1 s of the second hop | 0.73, 0.71 | below 256 KiB |
| Credit of 80 s, which is none | 0.96, 0.98 | 2,386 KB |
| **Credit of 1.9 s, and a stop at 0.8 s of queue** | 0.93, 0.99 | below 256 KiB |

On/off control was a wrong guess. References cost the first hop nothing, so a trailing session sends
at the encoder's speed until the report arrives. The first credit was too small for a full first hop
with its queues and drain pauses. With the second hop at a quarter, the first sink still gets 0.99
and the second 0.24.

## Results on real processes

`bench --nodes 1 --write-rate 1000 --read-rate 0 --keys 8000 --cut 60s`, `sessions`, 8 partitions, with
and without `--set replication.relay=true`. Each pair ran at the same time, once, on a 32-core
virtual machine whose load average was above 100. All answers and final comparisons were right, but
every run missed the write latency limit, so trust the bytes more than the times. Bytes are the
source's, per sink.

| | Direct | Relay |
|---|---|---|
| Steady stream, bytes per write | 27.8 | 15.4 |
| 3.137 Mbit/s, repair: bytes per missed write | 21.7 | 13.2 |
| Catch-up | 9.6 s | 6.7 s |
| 1 Mbit/s, repair: bytes per missed write | 19.2 | 10.7 |
| Catch-up, link utilization | 42.4 s, 87% | 33.2 s, 55% |
| 1 Mbit/s, `catch_up = "replay"`: bytes per missed write | 27.0 | 13.1 |
| Catch-up, link utilization | 48.9 s, 97% | 27.1 s, 71% |

The two sinks' repairs coincide almost as well as their streams. Time gains less than bytes, because
the source's link is not full. The second hop has the same cap and as much to carry, and the machine
stalled; these causes were not separated. Nothing was measured at 1/20 scale, where the cache holds
fewer seconds.

## Decision

Off by default. It needs a link between the sinks, it adds a hop to the second sink's lag, and a site
must trust the relay to name a packet's origin. Sites with the option off neither relay nor accept
relayed packets, and the source then goes direct.

In the simulator the fallback takes under 0.2 s when the relay's processes are killed, and under
2.8 s after a silent cut of either hop. The return waits for 3 s of availability. A relay that keeps
reporting credit but loses packets is not detected.
