# The control plane

## Problem

A site needs one decision about its role and epoch, a way to find 256 partition leaders, and
operator commands that span all partitions. None of it may be on the data path, and all of it has to
run in the deterministic simulator. Only the chosen options below were built; the others were
rejected by reasoning or arithmetic.

## Metadata: one document, changed by compare-and-set

| Option | Verdict |
|---|---|
| One log entry type per change | Each new command changes the log format and needs its own rule for a repeated request. |
| The whole document with a revision (chosen) | The state machine has one rule. A change is a function of the document, applied until it changes nothing, so a retry after a lost response is harmless. |

The conditions that matter are then one line each: an epoch only rises, and a switchover commits only
while its own drain is in the document. Adding or removing a node is another such function
([membership.md](membership.md)). A node flushes its store after each change and restarts from that copy, so partitions
serve without a metadata majority.

## Leaders: announcements, not metadata

Recording leaders in the metadata group would make every failover depend on it. Instead each node
sends its whole list of led groups to every node, 1 ms after a change and every 500 ms; the same
message shows that it is alive. That is 400 small messages per second and node at 200 nodes. A
wrapper around the state machines reports elections, so nothing polls for them.

Simulated time, 256 partitions, 0.1 to 0.2 ms one way, one seed, one node crashed:

| Nodes | Start to ready | `status` | Crash to election | Election until every node routes to the new leader |
|---|---|---|---|---|
| 5 | 0.7 s | 3.4 ms | 949 ms | 3.8 ms |
| 40 | 0.6 s | 4.1 ms | 899 ms | 4.2 ms |
| 200 | 0.6 s | 4.7 ms | 848 ms | 5.9 ms |

The simulator charges nothing for CPU. On three real processes with 24 partitions, `status` over HTTP
took 12 to 25 ms on a busy machine.

## Placement

The chance that three random failures among 40 nodes take a majority of some partition, with five
replicas and 256 partitions (computed):

| Placement | Distinct replica sets | Chance |
|---|---|---|
| Random | about 256 | 23% |
| Five consecutive nodes of a ring | 40 | 2.4% |
| Disjoint copy sets (chosen) | 8 | 0.8% |

The price is that four nodes absorb a failed node's leaders and refill its disk. Preferred leaders
are consecutive partitions, `partition * nodes / partitions`. With `partition % nodes`, the 16 nodes
that lead a seventh partition would be neighbors, and their copy sets would hold 35 replicas per node
against 30 elsewhere.

## One call mechanism

Status takes milliseconds and a fullsync can take hours, over a channel that may lose messages. Both
use the same call: the caller repeats its request every 400 ms and follows leader changes, and the
callee starts the work once and answers "running" or the result. A long call fails only after 30 s
without any answer.

## Conservative status

A partition without an answer keeps its last lag plus the time since. If status were collected only on
request, a one-second election would then show an hour of lag on a site that nobody had asked for an
hour. So each node refreshes its copy in the background, at most 10 requests per second.

Summing the partitions' counters would report one outage as 256 overflows. The site reports the
highest overflow count and the lowest fullsync count. This undercounts two outages that overflow
disjoint sets of partitions; counting them exactly would need state in the metadata group.

## Switchover

Draining through the directive has two races that a check of "no leader accepts writes" misses:

- A deposed leader reports itself drained while its successor has accepted more writes. So these
  reports count only after a ReadIndex round in the same term.
- A node that has not learned of the drain wins an election after the check and accepts a write. So
  the drain is first recorded in each partition's own log.

On three local sites at 80 ms, idle, a switchover took 0.70 s and the way back 0.64 s.

## What went wrong

The first assembled node answered no status at all. Jackson took `Version.getNext()` for a property
and recursed, and the exception was lost inside a future's callback, so the call looked like a
timeout. Records are now encoded by their components only, and an encoding failure reaches the caller.

The test that promotes two sinks and then one of them again passed at first and failed when an
unrelated change shifted the random numbers. A partition recorded its own epochs as a range, so with
2.a < 2.b < 3.a it took the other site's epoch 2.b for its own and refused that site. It now keeps the
list, and the test runs several seeds.
