# The state of a silent sink

In 0.1.0 a partition was `disconnected` after 3 s without a packet, or without a session, and a sink has the
state of its worst partition. A review saw `disconnected` in 30 of 49 samples of a catch-up at 1 Mbit/s, and at
every leader change. Each such sample also cleared the rate history, so no time estimate appeared.
Sessions share one queue per node, so a handshake or a heartbeat waits behind the replayed data of other partitions.

| Option | Result |
|---|---|
| A longer timeout | Not built. No value fits every link, and a sink without leaders would look healthy for that long. |
| A priority lane for heartbeats | Not built. A session's packets are ordered by offset, and a frame that is being sent cannot be overtaken. |
| A fifth state, `connecting` | Not built. Scripts know four states. |
| Silence is no evidence while the link is full | Chosen. |
| A replaced session keeps its state for 3 s | Chosen. A new leader inherits it from the stored progress. |

`SinkStateTest` replays 3 MB to each of two sinks, and samples both ends from 3 s after the heal.

| Link | `disconnected` without the two rules | With them |
|---|---|---|
| 1 Mbit/s | 736 of 882 samples | 0 of 884 |
| 0.4 Mbit/s | 2,256 of 2,294 | 0 of 2,314 |

The review's steps on nine processes now give 0 of 49 samples, at the source and at both sinks.

The first rule alone would hide a leaderless sink partition on a link that is always full. So a sink now
reports missing leaders and full disks to its source, and the former suspends the rule. A partition whose
handshake waits counts as `fullsync`, because `streaming` promises that there is no gap. No rule touches the lag.

## Dead link or dead nodes

A host without a process refuses a connection, and a cut link is silent. A firewall that rejects packets looks
like the first, and hosts without power like the second. So the causes name the observation: `connection_refused`
and `link_down`.

## The fullsync count

Partitions count their fullsyncs separately. With counts of 3 and 4 before a cut, the minimum rises when the first
finishes, although the second still has a gap. Subtracting one during a gap only shifts that rise, and a shared round
number would need agreement between partitions. Each node instead holds a rise back until the sink is `streaming`.
A node that starts in mid-repair has no earlier value, and begins with the minimum.

## Incompatible releases

A first version assumed that all handshakes of 0.1.0 had version 1, and a simulated peer with that assumption passed.
The link handshake had version 2. Against the real release, sites connected, failed at the first frame, and reported
`link_down`. Hence `UpgradeCheck` runs the previous release itself.
