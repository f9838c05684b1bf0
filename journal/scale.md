# What grows with the node count

Idle sites of `NodeCore`s in the simulator, measured for 3 virtual seconds once the sinks stream.

| Sites × nodes | Partitions | Ready after | Events per node and second | Bytes/s from a source node inside its site | Bytes/s from the source to all sinks |
|---|---|---|---|---|---|
| 3 × 5 | 32 | 0.4 s | 2,123 | 29,102 | 4,775 |
| 3 × 40 | 256 | 0.4 s | 2,521 | 77,436 | 38,070 |
| 2 × 200 | 1,024 | 0.3 s | 3,492 | 26,350 | 85,764 |

The polling for readiness had ended before the measurement. Per-node work grows by two thirds from 5
to 200 nodes. Idle link traffic follows partitions × sinks, about 75 bytes/s each, which is 0.03% of
the link at the target size. The bytes inside a site are not monotonic, and that was not investigated.
Nothing here ran under load.
