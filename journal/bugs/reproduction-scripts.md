# Reproduction scripts that have no verdict

Independent models wrote one script per bug, outside this repository. Each exits with 1 if it shows its bug, 0 if not, and 2 if its set-up fails.
Six exit with 2 because a fix changed their set-up. The first five replacements below keep their original's workload, fault and final check.
Each ran once per case: it exited with 1 on release 0.2.0, and with 0 on 0.3.0, with and without `--control`.

## `backup/link_reset_during_source_restore.py` and `backup/sink_node_stop_during_source_restore.py`

- **No verdict.** They start their fault once `status` has epoch 2 and no `loading_partitions`. Since [bug 44](044-restore-stale-reads.md), partitions load until the adoption ends, so the fault would come too late.
- **Replacement.** `is_adopting` requires epoch 2, and more than 200,000 `bytes_received` summed over `nodes[].links[]` of the restored site. The check that it accepts no writes yet stays.
- **On 0.2.0,** 498 and 202 of 600 keys were deleted.

## `backup/backup_during_adoption_omits_writes.py`

- **No verdict.** For the same reason, its backup ran after the adoption. The restore into a deployment of one site was then refused, because the backup lists `site-b` ([bug 43](043-restore-forgets-added-sink.md)).
- **Replacement.** The same `is_adopting`. Without `--control`, it exits with 2 if the site accepts writes before the backup. The second restore gets `--ignore-site site-b` if `restore --help` lists that option.
- **On 0.2.0,** the backup lacked 2,226 of 3,000 writes. Now it is refused ([bug 45](045-backup-during-adoption.md)).

## `backup/restored_source_forgets_added_sink.py`

- **No verdict.** It expects the restore to succeed, which is now refused until the operator adds or ignores the sink ([bug 43](043-restore-forgets-added-sink.md)).
- **Replacement.** Without `--control`, it accepts a refusal that contains `the sites [site-b]`. It then exits with 1 unless one `GET` and one `SET` both fail, runs its `sink add`, and repeats the restore.
- **On 0.2.0,** the first restore succeeded and rolled back all 3,000 keys.

## `clients/failed_watch_leaves_exec_unguarded.py`

- **No verdict.** It needs one `EXEC` with a null as proof that an abort was tested. The reply is now an error ([bug 55](055-failed-watch.md)), and no transaction commits.
- **Replacement.** Exactly `EXECABORT Transaction discarded because of: an earlier WATCH of this connection failed` counts as an abort too.
- **On 0.2.0,** 3 of 24 transactions committed.

## `takeover/known_07_refilled_sink_reverts.py`

- **No verdict.** It times out while waiting until `site-c` streams from `site-b` ([bug 7](007-refilled-sink.md)).
- **Replacement.** The copy in `known-issues/takeover` also runs `sink remove` for the former source at `site-b`, unless it has `--control`. It is an expected failure.

## The `backup/` scripts after copy-then-fork

All 18 exited with 0, in one run each, with their trigger and default options. Twelve ran unchanged. The other six ran as copies that keep the workload, the fault and the final check.
The two new adaptations were not run against an earlier release.

| Script | Adaptation |
|---|---|
| `import_evicts_origin_keys`, `import_skips_list_within_limit`, `origin_restart_during_import`, `paused_node_corrupts_completed_backup`, `two_damaged_backups_block_deletion`, `verify_passes_without_identity_file` | None |
| `restore_of_backup_with_unreplicated_write`, `restored_source_serves_stale_reads`, `second_source_restore_refuses_sink`, `source_restore_with_two_sinks_rolls_back`, `upgrade_during_rejoin_blocks_lost_writes` | None |
| `promotion_beside_two_newer_sinks` | None. It accepts a refusal, which its seeded sink gets as a learner. |
| `link_reset_during_source_restore`, `sink_node_stop_during_source_restore`, `backup_during_adoption_omits_writes` | As above. The fault now falls into the candidate's catch-up. |
| `restored_source_forgets_added_sink` | As above; the refusal must name `site-b`. |
| `unreachable_sink_during_source_restore` | New. It expects the command to wait for the sink. The copy accepts a failure that contains `--ignore-site site-b`, and repeats the unchanged command after the link has healed. |
| `seeded_sink_demotes_live_source` | New. The drill's `promote` at a site that is cut off gets `--force`. |

## The other scripts after copy-then-fork

All 105 scripts outside `backup/` ran with their trigger and default options, on a host with a load of 40 to 170 on 32 cores.
Those of `takeover/` ran twice, before and after the fixes that the [review of the tests](../measurements/test-review-0.4.0.md) caused; the others ran before them, once.

| Directory | Unchanged | Adapted | Result |
|---|--:|--:|---|
| `takeover/` | 21 | 17 | All exit with 0 after the fixes. Before them, `known_01_window_omits_wiped_rival` showed its bug. |
| `clients/` | 12 | 2 | All exit with 0. `redis_py_pipeline_repeats_writes` did not hit bug 62 in its one run; that bug is the library's and stays. |
| `commands/`, `core/`, `fullsync/`, `limits/`, `load/`, `reports/`, `stress/` | 53 | 0 | All exit with 0. |

The adapted copies use two helpers. `promote_without_quorum` sends the original `promote`, and repeats it with `force` only after status 400 or 409 with an error that names `force`.
`apply_listed_writes` runs `lost-writes apply` without `overwrite` if the site lists a write, because that is now the only way in which a sink's lead reaches the source.
"Forces X" means that `promote_without_quorum` replaces the promotion of site X. Each copy exits with 1 on release 0.2.0, except where stated.

| Script | Adaptation |
|---|---|
| `adoption_undoes_acknowledged_write`, `adoption_undoes_applied_lost_write` | Forces B. Applies at C before the final reads. |
| `flushed_keys_return_after_takeover` | Forces B. Applies at C once it streams. |
| `readded_sink_revives_deleted_key` | Forces B. After `sink add`, applies at C if it streams within 20 s. |
| `apply_revives_key_deleted_at_later_source` | Forces C. The copy and the original both exit with 0 on 0.2.0, so this copy was not seen failing. |
| `apply_revives_key_deleted_at_rival`, `known_02_sink_reverts_after_source_wipe` | Forces B and C, with their `above_epoch`. |
| `known_03_wiped_sink_elects_rival` | Forces B and C. B's forced command omits `above_epoch`, which only fixed a random order and would now outrank the live source by design. |
| `known_01_window_omits_wiped_rival` | Forces B and C. Waits only up to 10 s for the emptied B to stream from A. After the last heal, runs `sink reset` if B does not stream within 20 s. Also accepts B in `unanswered_sites`. |
| `known_07_refilled_sink_reverts` | Forces B. Instead of waiting until C streams, polls its reads for 20 s, and exits with 1 on `v2`. C answers `LOADING`. |
| `known_10_sink_needs_reset` | Forces B. Once C streams, `receipt` must be `paid` or `DIVERGED` there, and after an apply at C `paid` or still listed. |
| `known_21_late_handover_demotes_source` | Forces C. Ends after one attempt if the two epochs have different numbers: the handover's target now knows its epoch, so the order is not random. |
| `rival_lost_write_undoes_removal` | Forces B. If force was needed, switches from A to C and back, so that the majority outranks B as before. |
| `isolated_promotion_wins_on_busy_link` | Accepts a refusal of the isolated `promote`. It then heals only B to C while the link is busy, waits 2 s, and repeats the unforced command before the last heal. |
| `final_window_ends_before_lost_write` | If the added D waits for `sink remove site-a`, runs that, and adds A again after the last heal. A new site serves nothing until the lost source answers or is removed. |
| `demoted_source_removes_sink` | Repeats a failed `sink remove` with `force`. |
| `drain_outlives_restarted_node` | The link has a delay of 0.4 s and is cut only once `draining` is true, because a switchover now probes first. A must still be the source then. |
| `clients/failed_watch_leaves_exec_unguarded` | `EXECABORT` counts as an abort if that pipeline's `GET` succeeded. |
| `clients/ioredis_retries_exec_without_watch` | `EXECABORT` counts as an abort. |

## Release 0.4.0

All 123 scripts ran at `6e7477e1`, with their trigger and default options, on a host with a load of 30 to 370. The adapted copies had not been kept, so they were written again from the tables above, and were not run against an earlier release.
121 exited with 0. `redis_py_pipeline_repeats_writes` showed bug 62, which is the library's. 
The 50 scripts of `takeover/`, `fullsync/` and `load/` ran again at `f36cd1ae`, and 49 exited with 0. The first writes of `leader_change_skips_adoption_wait` met a change of leader in three of four runs at a load above 100, so that its set-up failed.
It passed in the fourth, and on idle CPUs. At `6e7477e1` it passed all three runs on the busy host; the difference was not explained.

`stress/reconnecting_clients_never_recover` had no verdict, also on idle CPUs: it sends all requests to one node, balancing by load now moves most of that node's leaders, and its clients count `MOVED` as a failure.

| Adaptation | Release 0.3.0 | `f36cd1ae` |
|---|---|---|
| `MOVED` counts as an answer | Exits with 1: 891 of 5,987 requests/s after 40 s | 5,970 of 5,968 requests/s in the first 5 s |
| All keys in one slot, so that every request is a write | Exits with 0, so this copy proves nothing | 5,990 of 5,984 requests/s |

`bin/headwater demo` passed at `f36cd1ae` with no wrong answer.
