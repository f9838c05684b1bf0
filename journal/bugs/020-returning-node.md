# Bug 20: slow writes when a node returns (not reproduced)

Seen once at `e70e1ce`, after 10 minutes of downtime at 37,500 writes/s on a busy host.

One smaller retry used three local nodes at 6,000 writes/s and 2,000 reads/s, with one node killed for 180 s, on a busy machine. The slowest write
took 461 ms. After the return, write p99 was at most 53 ms per 10 s, and all values matched. The run missed the benchmark's latency limits.
Its 1,901 failed attempts and a slowest read of 100 s were not traced. The original scale was not tried.

A second retry, at `32d7739`, used three local nodes with 32 partitions at 12,000 writes/s, and killed one for 600 s. It was ready 46 s after its start, from the log alone.
The slowest write took 610 ms, write p99 after the return was at most 135 ms per 10 s, and all values matched. This run missed the latency limits too, also before the kill.
A latency of 100 s is how the benchmark records a failed request, not a stall.
