# Bug 20: slow writes when a node returns (not reproduced)

Seen once at `e70e1ce`, after 10 minutes of downtime at 37,500 writes/s on a busy host.

One smaller retry used three local nodes at 6,000 writes/s and 2,000 reads/s, with one node killed for 180 s, on a busy machine. The slowest write
took 461 ms. After the return, write p99 was at most 53 ms per 10 s, and all values matched. The run missed the benchmark's latency limits.
Its 1,901 failed attempts and a slowest read of 100 s were not traced. The original scale was not tried.
