# One worker and one event loop

## Problem

Five nodes with `node.cores = 16` took 199 µs of CPU time per write, and with `node.cores = 3` about 140, for the same work. The difference was threads:
each of eight partition threads saw too few tasks to batch, so it woke for every one, and three client loops each polled 2,000 to 8,000 times per second.
A write caused 2.4 context switches. It also waited for three timers in a row: the partition's, Raft's and the log's.
