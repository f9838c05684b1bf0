# Benchmark method

## Problem

The benchmark must check 75,000 answers per second and measure lag from outside, on the machine that also
runs nine nodes. Fullsync repairs keys in any order, and a sink can be a million versions behind on a hot key.

## Identifying the version of a value

| Option | Result |
|---|---|
| Put the version into the value | Rejected: it changes the values, and their deltas |
| Regenerate candidate versions | One profile takes 5 to 7 µs. At a sink during a cut the candidates are all versions since the cut: about 800,000 for the hottest Zipf key after 20 minutes (computed). Not built. |
| One map from hash to version | About 650 MB for a full run (computed), and rehashing pauses the generator. Not built. |
| **Per key, an array of hashes, scanned upwards from the lowest version that the site may return** | 8 bytes per write. That version only rises, so each site scans each entry about once. |

The hash of an inventory is a sum over its fields, so a write updates it from the changed fields alone.
Computing hashes lazily looked simpler, but the first read of a repaired hot key would then generate all its
missed versions, for seconds, on the thread that times the requests.

## Failed writes

Writes of one key are pipelined; with one write in flight per key, the hottest Zipf key (about 650 writes/s)
could not keep its schedule. A client's ordinary retry can then put version 5 after version 6, and an `HSET`
that fails between two that succeed leaves an inventory that equals no version. The checker would blame the
store for both. So the generator retries with the key's latest version, sends a key's writes to one node at a
time, and repeats the fields of unacknowledged writes in an `HSET`. The stored values are unchanged by this.

## Lag

Marker keys show only that new writes arrive. The stream runs during fullsync, so a marker can be current
while most of the cut is missing. The generator therefore samples 400 acknowledged writes per second, and lag
is the age of the oldest sample that it has not read at the sink.

Polling every unconfirmed sample would cost 480,000 reads per round after a 20-minute cut. Only the oldest one
determines lag, so only that one is polled, and each confirmation starts two more reads. Old samples are thinned
by powers of two of their sequence number, which keeps all ages; thinning by list position would have favored
recent samples. A gap in a fraction f of the writes escapes with probability (1 - f)^4,500 or less.

The first limit was 32,000 samples. In a run at 3,000 writes/s, reading them after the last repair took until 0.7 s
after `status` had correctly reported the end of the catch-up, so the limit is now 12,000. On two overloaded cores
at 300 writes/s, where every write was sampled, that delay was 10 s; hence at most one write in ten is sampled.

To refute `status`, the measured lag is the wrong quantity: it includes polling delay, so it would accuse an
honest report. A separate series keeps only proof, namely reads that missed a write.

## Disk writes

The first version summed `write_bytes` from `/proc/PID/io`, and reported 3,900 MB/s on a disk that writes 270.
The likely cause is that each small append to the log is charged a whole large folio. The figure now comes from
the block devices, and so covers the whole machine.

## Generator cost

The value generator was rewritten around one document model with three encoders. Its JSON and incompressible
output was compared with the earlier single-class generator over 1.6 million writes and is identical; checksums
in `GameWorkloadTest` keep it so. Pre-encoded field names and in-place number formatting took a profile from
7.1 to 5.1 µs (same process, busy machine; the two changes were not timed apart).

Against one Valkey primary and two replicas at 15,000 writes/s and 75,000 reads/s, the four load threads used
0.85 cores together, half of it in the kernel, and the generator's own delay was 1.3 ms at p99. The whole
process used 1.8 cores in the first half minute, because of JIT compilation. ZGC let the heap grow to 5.4 GB
around 0.2 GB of live data, so the run sets a soft heap limit.

Two generator processes against the same Valkey servers, with a cut by `REPLICAOF`, merged into an exact key
count, and the read latency check failed as it should while the replicas replayed their backlog (362 ms).
