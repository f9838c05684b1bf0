# Backup, restore and import

## Problem

Sending 6 TB over the link takes 13 hours, so a new sink must start from a copy. A site that has lost
all its disks must come back from one without damaging the sinks that survived, which are usually
newer than any backup.

## Decisions

Chunks of keys, and loading them through the log, have since been [replaced by files](backup-files.md).

**A restore goes through the log.** Writing the data directories offline would be faster, since it
skips the log and runs on all nodes at once. But a replica whose store has data that its log never
had is only safe if every replica got the same files: one node started empty would replay the log and
differ silently. It would also need its own way to agree on an epoch. Through the log, replicas,
restarts and node counts need no new code. The offline design was not built, so its gain is unknown.

**A restored partition is a sink that was cut off.** It gets the backup's history, position, versions,
tombstones and tombstone horizon, and nothing else of the old state: no queue, sink records or stream
identifiers, which describe sessions that this site never had. `--as source` promotes that sink in the
same log entry, so adoption, the loss window and fullsync are the existing ones. While it loads, it
ignores the site's epoch and all packets. Partitions enter service only after all have loaded, so a
damaged load never raises a sink's epoch.

**A restored source waits for adoption without a timeout.** A promotion holds writes for at most 2 s.
That is wrong after a restore, even without clients: a key whose expiry was extended after the backup
expires at once, and that delete is a write of the new epoch, which beats the sink's newer record.

**It never reuses an epoch.** If the lost site raised its epoch after the backup, a sink announces
that epoch and names this site. Accepting it, as after a switchover, would give new writes versions
that the sink already holds. The restored source goes above it instead.

**A seeded sink starts with a gap and serves nothing.** The source refuses a sink at a position that
it never sent, because that means that the source has lost writes. A seeded sink is always in that
state. Since it has shown nothing, the source may overwrite it, and it offers nothing for adoption;
otherwise a former source's backup would bring lost writes back. The gap also protects readers of a
re-created site from the backup's older values.

**Chunks hold keys, not storage rows.** The exporter of Raft snapshots includes the queue and the
store's header, and may change with any release. Chunks travel in binary between the command and the
node that has them. If that node is unreachable, any other relays them through the control channel, in
Base64 parts of 256 KiB.

**Import uses ordinary commands.** `PSYNC` would give a snapshot and follow later writes, but needs an
RDB parser for every encoding and a permission that hosted services withhold. A scan works everywhere,
and requires stopping the writers for the last run.

## Measurements

Single runs with 100,000 incompressible values of 2,000 bytes in 24 partitions and default options, on
32 cores with a load average of 110 to 200 from other work. They are lower bounds, not capacities.

| Command | Nodes | Time | Rate |
|---|---|---|---|
| `import` from Valkey | 3 | 43.0 s | 2,300 keys/s |
| `backup` | 3 | 53.8 s | 4 MB/s |
| `backup` | 1 | 9.0 s | 23 MB/s |
| `restore`, verification included | 1 | 9.0 s | 23 MB/s |

### Why it was slow

Most of the 4 MB/s was the machine's load: the same code later gave 11 to 13 MB/s of files, with TLS. The
rest had four causes, which were fixed together and not measured apart:

- Every request opened a connection, so each 256 KiB cost a TLS handshake.
- Each part was Base64 in JSON, encoded twice, and passed through the control channel and its 2 ms delay.
- The command ran with `-XX:TieredStopAtLevel=1`, which has no AES-GCM or SHA-256 intrinsics.
- Four partitions ran at a time.

Three nodes with TLS, 100,000 values of 2 KB (108 MB of files), old and new alternately, start to exit:

| | Before | After |
|---|---|---|
| `backup` | 10.0, 8.5, 8.5 s | 5.1, 4.1, 3.8 s |
| `status` | 1.7, 1.9, 2.1 s | 0.9, 0.9, 1.0 s |

At this size the command still uses 9 s of CPU, and its profile is led by SHA-256 and GCM code that is
not yet compiled to intrinsics. The steady rate of a long backup was not measured. One process moves
all data, so a site of terabytes needs several.

`status` gained from a class data archive in the release, reading only the selected subcommand, a TLS
context without Netty, and not waiting 300 ms at exit for the HTTP client's thread. `lost-writes list`
made one connection for each partition, empty or not; the node now skips the empty ones.

## What failed

`import` had never worked with TLS: it sent the admin user to the client port. Every test of it ran
without TLS, and only following the manual on generated sites found it.

The test of a restored source failed on a loaded machine: 50 deleted keys came back. The sink had been
so far behind that it never received those keys, and their tombstones were purged before its fullsync.
It listed its keys for adoption only if it had purged tombstones itself. It now also does so for the
horizon that it inherits from its source. With a cut that forces this order, all 200 deleted keys came
back before the change.
