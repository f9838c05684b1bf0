# Sites of 40 and 200 nodes, and six sites

## Problem

Sites of 40 nodes had last run with release 0.1.0 ([scale](../measurements/scale.md)). Since then, several features had been
built and measured on five nodes only.

## Fallback gateways

A node whose gateway fails tried the next address of the other site. If the nodes are listed zone by zone, the next seven are dead too, and a
silent failure costs 3 to 4 s per attempt. Meanwhile the source's nodes without a link gave their partitions away.

| 3 × 40 simulated nodes; a zone of 8 loses power | Next address | Stride of 17 |
|---|---|---|
| At a sink: highest lag | 5.5 s | 1.5 s |
| Source nodes that lead nothing afterwards | 5 or 6 | 0 |
| Then at the source: highest lag | 7.4 s | 0.8 s |
| Leaders per surviving node | 0 to 12 | 7 to 9 |

A sender does not know the other site's zones. A stride of one to two thirds of the list leaves a block of addresses, and one
without a divisor up to 6 leaves a zone that was assigned in turn. A random address would hit the lost zone once in five times, and give some gateways several senders.
