# Independent test of store format 3

A model that wrote none of the code spent 48 minutes on real processes, from 7abcb670 to df6e8320, on an overloaded host. No acknowledged write was lost
inside a site, and no read of this release was wrong. Each find failed in one run, passed without its trigger, and passed after its fix. None came from random faults.

| Find | State |
|---|---|
| A site was added again while the other sink was cut off, and promoted with `--force` and the source's vote. The other sink was then promoted without force, and lacked what the former source had served as a sink. | Fixed in 23bffcd2: the first promotion is refused |
| The migration from 0.1.0 checked no free space. On a full disk it waited without end, and 0.1.0 no longer started. | Fixed in 89624bbd |
| Below `storage.min_free_bytes`, deleting half of a large partition freed nothing, because the rule assumed a rewrite of the whole partition. | Fixed in 39f3c69f: writes resumed 4 s after a fifth was deleted |

## What held

| Test | Size |
|---|---|
| Patched pairs of 100 bytes to 300 KB (binary, JSON and zlib), compared with a model in every read and at all six replicas | 925,000 writes and 1.2 million reads. Kills, pauses, emptied nodes, overflows, seeding, 8 promotions during a repair, and 25 transfers of differences. |
| Upgrades from 0.1.0, 0.2.0 and 0.3.0, killed with a lagging replica and a sink that was catching up | One each; 31 kills inside a migration |
| Backups of 0.2.0 and 0.3.0 restored on three nodes | One each; the first with a kill inside its migration |
| One partition below level 0, with overwrites and mass deletes | 18 kills, 1.0 million writes, 406,000 compared values; also three times on a disk without space |
| Patches, their compositions and their inverses, on generated text with numbers and moved fields | 1.5 million edits |
| `MGET` of 24 hot keys at six replicas, with pauses and overflows | 639,000 replies beside 7,751 transactions; each was atomic and current |
| Elections without a failure: idle, with values of 15 MB, and with pauses of 0.3 s | None in 35 s each |
| `check --small-bounds`, once with forwarding | 20 kinds of faults, 848,000 successful operations |
| Random failovers, forced promotions and restores with an independent recorder | 7 rounds, 731,000 values |
| A removed sink that is added again after 36 and 68 restarts of the source | Nothing was listed or quarantined |

## Leads without a verdict

- A replica that was down during the rollback of a repair needed all files in 5 of 6 transfers, as [expected](../decisions/blind-followers.md#costs). It also logs 12 warnings that a row
  "does not match its checksum", although nothing is damaged. The cost with 9 GB partitions is not measured.
- A node that refuses writes for lack of space keeps 520 MiB of log.
- A node that was emptied soon after its site was restored logs an error that each partition "is damaged", because it lacks the restored files. It is then refilled correctly.
- Sinks of 0.1.0 showed parts of transactions while that release was running. So that upgrade's reads were checked only after its fullsync.

## Not tested

Power loss with unsynced writes; five replicas; partitions above 700 MB, and so the reset of the levels; patches to collections outside `check`; values above 300 KB under faults;
a trimmed index of recent changes; TLS; and restoring with the old release. Hash comparisons repair a key that the index omits, so these tests would see only an omission
that also escapes them. The host was too busy for a verdict on failover times or on the catch-up's throttle.
