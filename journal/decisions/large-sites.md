# Sites of 40 and 200 nodes, and six sites

## Problem

Sites of 40 nodes had last run with release 0.1.0 ([scale](../measurements/scale.md)). Since then, several features had been
built and measured on five nodes only.

## Method

- **Simulated:** `NodeCore`s without a client port, five zones, five replicas, round trips of 80 and 150 ms, and at most 50 writes/s. `LargeSiteTest` keeps smaller versions.
- **Processes:** TLS, 576 MiB each, the first compiler tier only, on 8 or 12 cores of a busy virtual machine.

Every figure is from one run. Counts and bytes are reliable. CPU times varied by half with the machine's other load.

## What grows

Per node of an idle, simulated source, after the changes below. Messages and bytes are those that it sends.

| Sites × nodes | Partitions | Messages/s in the site | The metadata leader's | KB/s in the site | Link bytes/s | CPU, ms/s | All ready after |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2 × 5 | 32 | 410 | 423 | 35 | 427 | 13 | 3.9 s |
| 2 × 40 | 256 | 603 | 1,200 | 89 | 435 | 21 | 5.5 s |
| 2 × 200 | 1,024 | 1,201 | 4,669 | 118 | 396 | 32 | 9.4 s |
| 3 × 10 | 64 | 456 | 515 | 65 | 863 | 18 | 4.6 s |
| 6 × 10 | 64 | 462 | 529 | 108 | 2,022 | 16 | 6.4 s |

A node shares partitions with four others at any of these sizes. Node *i* connects to node *i* of each other site, so no node carries its site's link traffic.
That holds only for equal sizes: between sites of 3 and 40 processes, three of the 40 carried 64% of the link's bytes.

With 2,000 random bytes per write, six sites of five nodes sent 2.01, 2.01 and 1.01 copies, and three sent below 0.01.

| Simulated | 3 × 40 | 2 × 200 |
|---|---|---|
| Replicas; leaders per node | 32; 6 or 7 | 25 or 26; 5 or 6 |
| From the heal of a 12 s cut until the sinks are current | 1.6 s | 1.3 s |
| From the power loss of a source's zone until it accepts all writes | 2.2 s | 2.1 s |
| Leaders per survivor | 7 to 9 | 6 to 8 |
| `promote`, 3 s after the source's power loss | 1.0 s | 0.6 s; the metadata leader sends 81 MB |
| `status` as JSON | 82 KB | 306 KB |

Five zones suit five replicas: each copy set has one node per zone. With three or four, a lost zone takes two nodes of some sets, whose other three then lead two thirds more.
A lost zone is not re-replicated before `dead_node_timeout` or `node evacuate`.

## Real processes

Three sites of 40 processes saturated 12 cores while idle, and so did two under 400 writes/s. These runs have one site of 40 and two of 3, with 256 partitions.

| | Source of 40 | Sink of 40 |
|---|---|---|
| From the simultaneous start of 46 processes until all are ready | 62 s | 64 s |
| Most descriptors of a node | 337 | 262 |
| `bench` with 300 writes/s and a 20 s cut: catch-up | 9.7 s | 6.7 s |
| SIGSTOP of one zone, until the lag is below 2 s | 2.8 s | 3.0 s |
| `promote` at the SIGSTOP of the source, with the command's start | not run | 6.7 s |
| `/v1/status`; `/metrics` | 85 KB, 134 ms; 24 KB, 126 ms | |
| `CLUSTER SLOTS`; `SHARDS`; `NODES` | 25, 14 and 6 KB; 2 to 3 ms | |

Both runs of `bench` had no wrong answer and exact final values, and missed the latency limits, as the echo probe did in the first. `verify` found no difference after the promotion.
An idle node took 0.19 cores, and a scrape of every node each 4 s added 0.014.

While 40 processes started on 8 cores, 2,600 TLS connections timed out in 20 s, and the site then formed. Nothing was changed for that.

## Work that grew with nodes times partitions

| Found by | Cost | Change |
|---|---|---|
| A profile of an idle node | For `SCAN`, each node asks each partition whether it is empty. A partition without data refuses, and the request was repeated every 50 ms. In the six minutes before `create`, each partition got 68,000. | The request waits until the leader announces that it serves. |
| The same | Every 50 ms a client thread compared all nodes with all partitions: 17% of that thread's samples. | It does so in linear time, once per topology. |
| Reading | Each node requested `status` from all others every 2 s for its history, beside the refresh whose period grows with the site. | The history takes the statuses that are collected anyway. Above 20 nodes its samples are 100 ms per node apart, unless someone polls. |
| Reading | The heap's limit grew by 64 MiB per node of the site. At 40 nodes, a node of 3 GiB had 300 MiB for storage instead of 1,536. | It counts only the largest copy set: 1,280 MiB remain. |
| A profile of 200 simulated nodes | Each announcement rebuilt the topology, with a search of the configuration per node: 38% of the samples during the start. | A map, and a delay of 1 ms per 40 nodes that collects announcements. The gain was not measured by itself. |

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

## Reconnection

The period of a node's attempts [grows with its site](../measurements/scale.md#handshakes-saturated-the-link-after-a-cut), which made it 10 s at 200 nodes. It now ends at 2 s; the backoff for slow handshakes remains.

A leader handed over 3 s after another replica had reconnected. At 40 nodes that left 1 s for a handshake on a link that the catch-up is filling. The delay now includes the period.

On overloaded CPUs, most nodes lost their link for a while, and one node got all 32 leaders of its copy set. A further delay of 60 s for a move to a minority of the replicas prevented that,
but an independent test then stopped an idle site's replication for 65 s by cutting the links of two of three nodes. The delay now applies only while a replica is loaded, and is 15 s,
which outlasts the dialer's backoff; that test takes 9 s. Under load these transfers were also spread over 40 s like the return of a cold node, and now take 1 s.
A loaded site whose links stay partly down for over 20 s still gathers its leaders on the connected nodes.

## Concurrent changes of the metadata

Each proposal holds the whole document and goes to every node. When a zone is evacuated, all partition leaders ended their moves by compare-and-set, and most lost.

| Evacuation of 8 of 40 empty nodes, 256 moves | Revisions | Sent by the metadata leader |
|---|--:|--:|
| Before | 90 | 646 MB |
| The leader logs a proposal that must lose as a read | 91 | 112 MB |
| Leaders also report finished moves, and the metadata leader ends them together | 26 | 28 MB |
| The same with 200 nodes and 1,024 moves | 24 | 616 MB |

The first change also covers any other change that many nodes propose at once. A log of differences would remove the document's size from the product, but changes a format that has one rule.

## What still grows faster than the site

- Heartbeats: four messages per second for each pair of nodes. During a catch-up, pacing reports go to all leaders too.
- A revision of the metadata: nodes × the document, about 25 MB at 200 nodes.
- A scrape of every node's `/metrics`, because each exports the figures of the site. One collector for the site would avoid that, but would hide what a cut-off node sees.
- Additions and removals can make a node share partitions with more than nine others. At 40 nodes and below 9.4 GiB of `node.memory`, its heap may then be too small if all of them send the largest writes at once. This was not tested.
