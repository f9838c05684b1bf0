# Independent test of failure handling

A model that wrote none of the code tested real processes for an hour, from ce7a5de1 to 43a8f768, on an overloaded host. Paged collections, routing
and synchronous keys were first tested on their branches. Its clients spoke RESP over plain sockets, with Valkey as the reference.
No acknowledged write was lost outside a reported list, and no value was invented.

## Finds

Each failed on unchanged processes. Each passed without its trigger, except the second, which had no control run.

| Find | Method | State |
|---|---|---|
| `lost-writes apply` wrote a synchronous key without waiting for a sink. The source showed the value, and an unforced promotion lost it. | Listing the writes that bypass the gate | Fixed in b918e09c; the script passes |
| Every `local` command refused a directory of release 0.3.0. | An upgrade for another test | Fixed in ba5bff4b; the script passes |
| A sorted set of 0.3.0 with equal scores and a long common prefix, 12 MiB, refused every write, and `import` skipped it. Two trees and their separators exceeded 34 MiB. | Computing the worst case of a conversion | Fixed in 561779cf; the script passes. The import was not repeated. |
| A lost paged collection that equalled the new source's counted as a conflict. | Reading the comparison | Fixed in 561779cf; the script passes |
| With five sites, two automatic candidates withdrew for each other, and no site took over afterwards. Ballots of different withdrawn epochs did not add up, and each promise restarted the silence that `failover_max_lag` subtracts. | A scenario for synchronous keys, in which a lost sink returned | Fixed in 43a8f768. Before, the script stalled in 3 of 21 rounds; afterwards in none of 32, of which three took about 9 s, as a second attempt would. |

## What held

| Test | Commit | Size |
|---|---|---|
| Random commands, transactions, scripts and pipelines on paged collections, compared with Valkey. Each whole read at any node had to be a state that Valkey had, and not an older one. | Branch, fc6d868b, 43a8f768 | 114,000 commands and 66,000 whole reads in five runs. Kills, pauses, emptied and slow nodes, cuts with a queue of 1 MiB, nine switchovers; one run with forwarding, path cuts and only synchronous keys. The first run's final comparison failed through an error of the script. |
| Nine kinds of lost change against six kinds of change at the new source: `list`, `apply`, `apply --overwrite` | Branch, fc6d868b | 54 pairs, twice, with kills during a slow rejoin; once after `FLUSHALL` |
| Collections of 0.3.0 of 8 to 16 MiB; `import`, backup and restore of 139 MB in five collections | Branch | Once each |
| 35 commands on collections of up to 100 MB, each from eight connections, at a node of 768 MiB | Branch | Each was answered, or refused with its limit. Another slot's `SET` took at most 0.4 s. |
| Automatic failover with writers at three sites: whole sites killed, paused and cut off, path cuts, faults of the candidate and during a switchover | ce7a5de1, branch, fc6d868b | 32 rounds, 26 changes of source, 17,642 acknowledged writes. All 523 missing ones were listed. One run had synchronous keys, and lost none. |
| A failover from a saturated link; the runbook for a source whose sinks are lost | Branch | Once each |
| With a round trip of 0.8 s, no command at a leader or follower showed a synchronous write or delete sooner | Branch | 3,492 replies that showed one, with node faults |
| Five sites: the only confirming sink can be neither removed nor omitted from a promotion. A relay is removed. | 561779cf | Twice |
| 50,000 edited strings of 0.7 to 70 KB at nodes of 576 MiB, with cuts, a queue of 512 KiB and restarts; then `tree rebuild` | 17ced8e7 | 300,000 writes, 860,000 checked reads |
| Evacuation of one zone of a site of six nodes under load, without `--wait`, and its return | Branch | Three rounds, 346,000 checked reads |
| Restarts of a node of 4 GiB under load; kills and stops of an idle one during its warm-up | fc6d868b | 1.6 million checked reads; four interrupted warm-ups, whose files were gone after the next start |

## Tests that lost lines

The review read the removed lines of the checkers and the larger removals in tests, from 3f5fce6d to dd6495c7.

- The test of a relay that loses packets was deleted with its mechanism. dd6495c7 tests a relay that passes nothing on; one that drops packets is [not detected](../decisions/routing.md#limits).
- Only the simulation now checks that a relay halves the source's link bytes.
- Large packed collections had lost their comparison with Valkey. 12b895a7 restores it.
- Three relaxations had no row among the [exemptions](../decisions/checker-exemptions.md). `MajoritySourceWins` dates a promotion from its first promise. `RecoveryRunbook` gives a reinstalled source its sink's addresses.
  `ExclusiveWriters` lets an earlier source write again once its successor has lost its disks. 6ea66558 lists the first and the last.

## Leads without a verdict

- One warm-up failed with "Address already in use", because it releases its ports before it binds them. The node served normally. Fixed: a bound socket now reserves each port.
- By reading: if a sink was down for longer than `failover_max_lag` when the source was lost, its short silence makes the other sink's lag look too high. That holds only if it [starts that late](../decisions/automatic-failover.md#a-sink-that-was-down).

## Not tested

Stock client libraries, TLS, power loss, full disks, clock drift, merged markers, a rolling upgrade to a second build, balancing by load or bytes, and every time limit.
The worker pool, read rounds and padded log writes had no scenario of their own.
An independent recorder written for release 0.2.0 gave no verdict: it expects a promotion without a majority.
