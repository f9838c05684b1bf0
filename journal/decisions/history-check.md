# A history check beside a foreign load

## Problem

The run on three sites of 40 nodes needed a check that shares no code with the server, and that covers a 20-minute cut, a lost zone and a lost source in one
record. `check --site` requires all nodes to run again at the end, and promotes by itself. The machines had only Python's standard library, the record had to
stay below 20 MB, and the benchmark compares each site's `DBSIZE` with an exact count. `scripts/check-history` is the result.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How is linearizability decided? | Every write is a transaction that reads its key group and increments a counter. Each reply then names its position, and the check is one sort. | Plain `SET`s need a search, and the next write hides a lost one. |
| Where did the promoted site fork? | Each source increments its own counter. | With one counter, unanswered writes on both sides of the promotion make the fork ambiguous. |
| Deletes with a constant key count | A write sets one of two strings and deletes the other. A revived key or a partial transaction shows in a single read. | No deletes, which leaves part of promises 2 and 3 unchecked |
| Does a catch-up omit keys? | Three of a partition's four groups change about every 5 minutes. | Hot keys alone: the stream would overwrite any omission within a second. |
| Unavailability | One request per connection. After 0.2 s without a reply, another node is asked too. | Pipelines let one partition delay the others. Waiting for the 5 s timeout measures the client. |
| When did a fault begin? | Every node is probed four times per second. | A schedule as an input, which the operator would have to keep exact |
| Record | Columns of differences with transposed bytes, compressed with LZMA: 2.1 bytes per operation, and 3.1 on an overloaded machine | JSON lines; not measured |

A wait runs from a request's start to the first success of that or a later request. It can be short of the true outage by one interval: 0.33 s for
writes, 0.4 s for reads at the source, and 1.6 s at a sink.

## What failed

The first client opened a connection whenever none was idle. In a soak with 12 nodes on a machine at a load of 300 to 460, requests timed out and lost their
connections. The recorder then started so many TLS handshakes at once that these timed out too. It reported write outages of up to 215 s, and its own event
loops stalled for nearly all of that time, so the figure says nothing about the nodes. No check was violated.

Each process now runs at most two handshakes per node, and a request takes the first connection that becomes free. With that, a 12 s SIGSTOP of a single node
with 256 partitions is measured as 12.1 s at the median and 12.5 s for the last partition. The report lists the recorder's stalls, because they add to every wait.

## Rehearsals

Sites of 6, 3 and 3 nodes in three zones, with three replicas, TLS and 256 partitions, and no other clients. Each run had a cut of 12 or 20 s, the loss of a zone,
the loss of the source 20 s later, and `promote` 8 s after that. The first two precede the bound on handshakes. On a shared machine, its load dominates the times.

| Signal | CPUs | Violations | Lost writes | First lost write after the window's start | First write after `promote`: first, last partition |
|---|---|--:|--:|--:|---|
| SIGKILL | Shared, load 160 | 0 | 70 | 0.74 s | 3.9 s, 5.0 s |
| SIGSTOP | Shared, load 160 | 0 | 32 | 0.85 s | 3.3 s, 5.0 s |
| SIGSTOP | Shared, load 240 | 0 | 22 | 3.6 s | 31 s, 46 s |
| SIGSTOP | 12 of its own | 0 | 58 | 0.76 s | 2.5 s, 3.3 s |

In the last run, the lost zone made writes wait 0.03 s in the median partition, 0.61 s at 90% and 0.82 s in the last. The recorder used 0.9 cores, and `verify` took
0.8 s for 266,000 operations. In the third, the recorder got 0.37 cores and measured waits of over 30 s without any fault, so it needs CPUs of its own.

## Limits

- A record covers one change of the source, without `--force`. With `clients.forward_writes`, a write that reaches the former source after it has rejoined would be reported as a violation.
- `pending_writes` is not checked, because the foreign load's writes hide any understatement.
- Only the script's own keys are compared. `headwater verify` covers the others.
