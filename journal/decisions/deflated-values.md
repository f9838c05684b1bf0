# Values that the client deflates

## Problem

A change of one number alters almost every later byte of a DEFLATE stream. The delta of a compressed profile had 1,272 of its
1,340 bytes, and the workload cost 783 link bytes per write, four times the link's budget.

## Options

A delta of the inflated contents works if the sink can compress the result to the same bytes. These were compared on paper:

| Where that delta is computed | Why not, or why |
|---|---|
| In the link's codec, without a base | A whole modelled profile has 415 bytes, so a write would still cost about 270. |
| When it is sent, and only while the link is the bottleneck | The queue has no bases, so they would come from memory. 32 MB hold 7 s of one node's writes. A longer backlog would be sent at four times the link's capacity and never shrink. |
| As the log's only delta | Saves log bytes too, but every replica must then compress alike. A different zlib on one host would look like damage. |
| **At the write, as a second delta in the log entry and the queue** | Survives any backlog, restart and leader change. Only a sink's leader compresses, and its replicas get the record. Chosen. |

The price is that it runs on an idle link too. In a microbenchmark of 5,000 profiles, the source's leader takes 87 µs (two inflations, the
delta, and one compression to verify it), and each sink's leader 70 µs. The log grows by 33 bytes per write. In the quick run, a sink node used
1.1 to 1.4 cores against 0.8 to 1.0 with plain JSON, on other machines.

## When the bytes differ

- The source verifies each value, with the levels that its header suggests. After 16 failures in a row, a partition tries one value in 64.
- A sink's `Hello` has a fingerprint of its zlib. With another one, it gets the ordinary delta.
- Any remaining mismatch fails the record's checksum, opens a gap, and is repaired without inflation. With such a fault injected in one
  delta of 2,000, a simulated catch-up took 16.4 s instead of 15.3.

Output of Java's `Deflater`, Python's `zlib` and `gzip`, and `gzip -n` was reproduced. That of Node.js 20 was not.

## Result

`bench --value-format deflated` needs 26.4 bytes per write, like plain JSON, and catches up from a 120 s cut in 16.6 s. After an overflow,
the bases travel compressed and block signatures match nothing: a simulated catch-up then needs 37% more bytes.
