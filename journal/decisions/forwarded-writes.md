# Forwarded writes

## Problem

A client of 0.1.0 that was connected to the source got `READONLY` for good after a switchover, and nothing told it where to write.
Its first read at a sink after a write at the source was stale in 200 of 200 tries.

## Transport

| Option | Result |
|---|---|
| A RESP connection from the sink to the source's client port | Not built. It needs client credentials and routes between sites, bypasses pacing and compression, and returns no position. |
| Messages in the replication session | Not built. A switchover ends the session, so every write in flight would lose its refusal and have an unknown outcome. |
| **Packets that name the session but are outside its order** | Chosen. The session identifier fences old requests without a handshake, and a refusal needs no session. |

A leader that does not know a request's session refuses it as not run. That is true only because the link never duplicates a packet.

The first version waited for `clients.forward_timeout` when a packet was lost, on the guess that only crashes lose any.
Under `check`, membership changes caused 520 client timeouts and graceful restarts 763: the router dropped packets during leader transfers,
gateways stopped, and each loss blocked all later replies of its connection. Now any node refuses a request without a leader,
and the sink asks for a missing reply after 400 ms. The next run, with another seed, had no timeout in either fault: no error in the restarts, and
16 unknown outcomes at the moment when a source node's connections ended during the membership changes.

## Latency

The stream batches for 70 ms and each direction of the link for 60 ms. `scripts/time-forwarded-writes`, 80 ms round trip, load average
about 70; one run of the first two rows and three of the last:

| Variant | `INCR`, 1 writer, p50 ms | 256 writers, p50 ms | 256 writers, bytes to the source and back |
|---|--:|--:|--:|
| Both batch intervals | 213 | 307 | 6 and 5 |
| Stream flushed at most every 10 ms | 122 | 235 | 6 and 4 |
| **Also frames at most every 5 ms** | 92, 92, 93 | 148, 155, 190 | 8 and 7 |

Both flushes happen only while a client waits, so traffic without forwarding or `WAIT` keeps its batches.

## Deltas

The sink encodes an argument against its own record of the key before it, and names the base by a 64-bit hash. A 1 MiB value with
8 changed bytes takes 55 to 70 link bytes and 100 ms; sent whole it takes 1,048,949 bytes and 161 to 184 ms. A changed base costs a second round trip, so
a delta must halve its argument. A script's source is sent with every batch, because the source's cache may lack it.
A cache of digests would gain nothing: the link's models reduce a call to 9 bytes, against 8 for `INCR`.

## During a catch-up

A sink with a gap cannot wait for its slot to be complete, which may take minutes. Refusing all writes would extend each cut by its fullsync,
although the sink's own players could not have changed their keys meanwhile. So the source admits a write of one key that does not
await repair, and the sink checks that key's version. The sink stages writes of several keys, so those and scripts are refused.

## Switchover and promotion

`WriteForwardingTest` with the default timeouts: three sites of one node, 12 Lettuce writers, three runs at a load average of about 130.

| Event | Longest pause between two increments | Errors |
|---|---|---|
| Switchover, six in all | 1.00 to 1.24 s | None |
| Source killed, then `promote` | 1.8, 2.3 and 2.7 s | At most one `ERR unknown outcome` per writer |

No increment was lost or repeated.

## The promise check

Around a promotion, a client cannot tell which source ran its write. Counting such writes as unknown at both sources exhausted
the heap in the linearizability search, because appends to an inherited list were legal in any order. The search now takes the order from the replies.

## A leak in the request log

The source's eviction of expired requests had no caller, which a search for unreferenced methods showed. Entries left only
when the budget for kept replies was full, so those with replies above 1 KiB stayed until the leadership ended. No test had
looked at the log's size. A timer now evicts once per second; doing it at every applied entry would add work to writes.
