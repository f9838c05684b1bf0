# Replica transfer as a copy of files

## Problem

Release 0.1.0 decoded and hashed every record at the sender, sent it uncompressed, and wrote it on the receiver's
partition thread, where compactions then rewrote it. Any interruption started the transfer again.

## Design

With [a database per partition](storage-unit.md), the sender flushes and hard-links the database's files. The snapshot's
position is read from that copy, so no partition thread waits. The sender verifies each table's block checksums before
it sends the table's last chunk, and each chunk has a checksum that covers its number.

The receiver writes on its own thread, and names each synced file after a hash of its last 16 KiB, which include
RocksDB's unique table identifier. It sends those hashes when it accepts an offer. So a transfer resumes after a restart of
either side, except for files that a compaction has replaced; under another leader it starts again.

A receiver without a free permit now ignores the offer. A refusal would make the sender flush for each new one.

**Trade-off.** A row that was damaged in memory before its block checksum was computed is now copied, where the old
exporter refused it. Reads and the scrub still detect it. Hashing every record would restore most of the old cost.

## Differences after a long outage

Beyond the [retained log](log-retention.md), a replica was copied whole, although about 1% of the target's keys change in an hour.
A target replica has 7.8 million keys, so 1,900 per hash tree leaf, and every leaf differs. Only the last option was built; the
other figures are computed.

| Option | Bytes | Drawback |
|---|---|---|
| Send the leaves that differ | Everything | |
| Fullsync's listings and sketches | The changes | Several round trips, and it writes through the receiver's own log as a leader |
| Send the keys above each leaf's highest version | The changes | Misses deletes whose tombstones were purged, which is most of them |
| **The same, with a fingerprint of every other key** | The changes and 62 MB, instead of 9 GB | Both sides scan their metadata once |

The receiver removes each key that has no fingerprint, so the result is exact whatever the versions suggest; they only decide what is sent.
A fingerprint covers all metadata, which the hash tree does not. The queue and the other tables are sent whole, and the root hashes are compared at the end.
A finished leaf raises its version, so an interrupted update resumes, also under another leader.

The files are copied instead in these cases:

- A sample finds over a quarter of the bytes changed.
- The receiver lacks a key below its leaf's version, as when it stopped during a fullsync, and [a second attempt](../bugs/820-missing-key-forces-files.md) finds one again.
- The receiver restarts during the update. Its store then has no header, and opens empty.

## The replaced copy

The receiver deleted its database when it accepted an offer, before the sender had verified a byte. With latent damage on several
replicas, that could delete the last intact version of a block.

| Option | Result |
|---|---|
| The sender verifies all files before its offer | Reads everything twice, and again after each interruption |
| The old database stays current until the end | The log has moved on, so Raft cannot use it, and a restart cannot resume |
| **Hard links keep the old files until the import is complete** | Chosen. It needs the space of one replica, as a full compaction does. |

Nothing merges two damaged copies; the files are only kept.

## Results

Three nodes with 1 GiB each held one partition of 700,000 random values of 3,000 bytes. One node was emptied under about
1,000 writes/s and 400 reads/s, with the rate limit raised to 4 GiB/s. The page cache was not capped, and the machine was
shared. Each build ran twice.

| | Row by row | Files |
|---|--:|--:|
| Time, s | 55, 61 | 24, 25 |
| CPU of the receiver, with its start, s | 36, 35 | 17, 18 |
| CPU of the leader, with the clients' load, s | 39, 34 | 24, 22 |
| MiB that the receiver wrote | 4,116, 3,611 | 2,156, 2,160 |
| Read p99 at the leader, ms | 7.5, 6.3 | 4.4, 5.3 |

The file copy spent all its time in the slow start, which doubles from 4 MiB/s every 3 s. Random values also hide that it
sends compressed bytes.

Without Raft, the network and the rate limit, an uncached replica of 5.25 GB was exported and imported on one disk in 11.3,
8.0 and 8.6 s (460 to 650 MB/s), for 1.5 CPU seconds per GB. `cp` and `sync` of the same files took 11.0 and 10.0 s
beside the last two runs.

## Under load on separate machines

[The record of those runs](../measurements/runs-0.2.0-to-0.4.0.md#outages-and-replica-transfers) has the setup. Each row is one transfer of 5.4 to 5.6 GB under 37,500 offered writes/s.

| Build | Reads/s | Time | Worst write p99 in 10 s, after the installation |
|---|--:|--:|--:|
| A fixed limit of 100 MiB/s | 187,500 | 113 s | Saturated |
| Paced as background work, up to 500 MiB/s | 62,500 | 96 s | 1,843 ms |
| The same, with batches of 32 KiB for the backlog | 62,500 | 106 s | 128 ms |

- The first build reached under half of its limit. Its delay after a chunk did not count the time spent reading it. It also read chunks on
  the log's two I/O threads. Without load, the second reached 225 of the network's 261 MB/s.
- Under load that gained little. Whether the latency feedback or the window of four chunks limits it was not isolated; a read took 50 ms or more at p99 on these machines.
- The receiver already led other partitions when it applied the entries that had arrived during the transfer, 512 KiB of uncached changes at a time.
  The smaller batches apply only to those entries, so a restart's replay is unchanged.

The first run also had an outage of 10 minutes. The saturated site accepted 25,000 writes/s during it, and the node was current 141 s after its start.
With all 37,500 it took 189 s: 157,000 writes/s on 7 busy cores. The goal of 120 s needs 225,000.

## Refilling a node from several peers

An emptied node receives four replicas at once, from their leaders, but one thread wrote and synced all of them. Five nodes on one busy machine held
2 GB in 32 partitions. The runs used `scripts/measure-replacement` without its load, and builds without the slow start, so they show only the pipeline's limit.
Each figure is the rate between 10% and 90% of the node's 1.2 GB, in seven alternating runs.

| Build | MB/s | Median |
|---|---|--:|
| One import thread | 361, 379, 394, 425, 424, 393, 350 | 393 |
| **A thread for each transfer** | 541, 239, 507, 660, 645, 459, 381 | 507 |
| Also a window of 6 to 12 chunks instead of 4, in the commit "Widen the window of replica transfers" | 508, 296, 626, 550, 613, 521, 443 | 521 |

The wider window stayed within the noise, and was reverted. It may matter where acknowledgements take tens of milliseconds.

## Replacing a node under load

The pipeline was not the limit; the pacing was. Without load, `scripts/measure-replacement` refilled 2.8 GB in 34 s, at 81 MB/s.

- Each sender had its own slow start, from 4 MiB/s and doubling every 3 s, and started it only when its turn came. It now starts at 16 MiB/s and doubles every second.
- The receiver took the first four offers, often from one leader, and one TCP stream between machines carries 261 MB/s. It now prefers the waiting sender with the fewest transfers. `node replace` runs four moves instead of two, from different leaders.
- Each waiting leader flushed for a snapshot, timed out after 5 s and flushed again. It now reserves the transfer first; `SnapshotAdmissionTest` counts one snapshot per replica.
- A copied byte counted like a scanned one in the background limit, so four senders on busy machines fell to 80 MiB/s together. It now counts a quarter. That did not show in the runs below, whose CPUs were not saturated, and has not been measured where they are.

Five nodes on 12 reserved cores, with 4,000 writes/s and 20,000 reads/s; their disk was shared with other work. The time includes the node's start, and the first window its kill.

| Build | 2.9 to 3.1 GB in | MB/s from 5 to 10 s | Read p99 before, and in the next two 10 s, ms | Write p99 |
|---|---|---|---|---|
| Faster start and reservations | 13 s | 318 | 3.6; 9.9, 5.4 | 14; 49, 25 |
| With the lower charge | 12 s | 372 | 7.3; 8.9, 6.8 | 22; 50, 27 |
| Faster start and reservations | 13 s | 230 | 6.4; 12, 8.6 | 13; 63, 24 |
| With the lower charge | 13 s | 312 | 10; 18, 8.9 | 29; 68, 32 |
| The same | 11 s | 306, 407 and 471 in the last three 2 s | 3.2; 4.9, 4.5 | 5.6; 40, 19 |

Whole runs reach 220 to 278 MB/s, and end while the rate still rises. So 300 MB/s is shown only after the first seconds, 600 is not shown, and write p99 exceeds 25 ms. A run with tens of gigabytes on an idle disk would settle the rate.
The former build was not timed under this load.

[Backups and restores](backup-files.md) use the same chunks.
