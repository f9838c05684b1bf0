# Applying every accepted write within any node's heap

In release 0.1.0, three concurrent `MSET`s of 250,000 keys ended nodes with `OutOfMemoryError`, again at each restart,
and a backlog of six ended a whole sink. Reading the path of a write showed four causes:

| Cause | Change |
|---|---|
| A key was charged 32 bytes. It holds about 1 KiB: 300,000 keys fitted a heap of 341 MiB, and 500,000 did not. | At most 20,000 keys and 20 MiB per write; batches and entries count keys. |
| Each window admitted one element of any size per partition: proposals, appends, entries to apply, queue rows, packets. | `HeapBudget`: a share per partition and a pool that grants in order. |
| A delta of a few bytes can produce 16 MiB, and does not state its result's length. | The source precedes such a packet with a `Reserve` message. Ordinary packets gain no bytes. |
| Up to 84 threads could each load a large record, and a closed connection's replies were not charged. | `LargeAllocations` admits a few such tasks. A connection's account closes with its last batch. |

## Options

| Option | Result |
|---|---|
| A limit that depends on `node.memory` | A source would accept what a smaller sink cannot apply. |
| A smaller limit on values | Stored values of 16 MiB must still replicate. |
| Refusing a `node.memory` below 2 GiB | It keeps the budget exact, but stops existing small nodes that never see a large write. |
| **A minimum heap limit, with the heap's target still a fifth of `node.memory`** | Chosen. A small node exceeds its budget only for live data. |
| Blocking the link's decoder when a sink's budget is full | One partition would stop the heartbeats of all. The sink drops the packet, applies the earlier ones and resets that session. |

## Wrong guesses

- 640 MiB was expected to suffice everywhere. With three nodes and 24 concurrent incompressible writes of 20 MiB, one
  node failed in one of two runs; in the other, up to 616 MiB were in use after a collection. A write is also in transit
  from and to each peer, so the minimum grows with the number of nodes and sites.
- ZGC was expected to stay near its soft limit. On a busy machine a node with a budget of 512 MiB reached 633 MiB
  resident with values of 50 KB. Nodes below 1 GiB now use G1, and `MemoryBoundTest` holds again.

## Results

Single runs on a busy machine, with 24 partitions and `node.cores = 8`. All writes start at once, during a cut. No node
failed and every sink caught up. The changes were not measured separately. The first two rows used ZGC and a limit of 640 MiB.

| Sites, nodes, `node.memory` | Writes | Largest resident size seen |
|---|---|--:|
| 3, 1, 128 MiB | 40 of 20 MiB, incompressible, then 40 replies of 48 MiB | 885 MiB |
| 2, 3, 128 MiB | 48 each of `SETRANGE` to 16 MiB, `APPEND` to those, and `MSET` of 20,000 keys | 840 MiB |
| 2, 3, 128 MiB | 24 of 20 MiB, incompressible | 983 MiB |
| 2, 3, 1 GiB | The same | 973 MiB |

A write is copied about nine times on its way through a node. Passing slices instead would lower the minimum.
