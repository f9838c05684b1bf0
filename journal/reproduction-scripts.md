# Reproduction scripts that have no verdict

Independent models wrote one script per bug, outside this repository. Each exits with 1 if it shows its bug, 0 if not, and 2 if its set-up fails.
Six exit with 2 because a fix changed their set-up. The first five replacements below keep their original's workload, fault and final check.
Each ran once per case: it exited with 1 on release 0.2.0, and with 0 on 0.3.0, with and without `--control`.

## `backup/link_reset_during_source_restore.py` and `backup/sink_node_stop_during_source_restore.py`

- **No verdict.** They start their fault once `status` has epoch 2 and no `loading_partitions`. Since [bug 44](bug-044-restore-stale-reads.md), partitions load until the adoption ends, so the fault would come too late.
- **Replacement.** `is_adopting` requires epoch 2, and more than 200,000 `bytes_received` summed over `nodes[].links[]` of the restored site. The check that it accepts no writes yet stays.
- **On 0.2.0,** 498 and 202 of 600 keys were deleted.

## `backup/backup_during_adoption_omits_writes.py`

- **No verdict.** For the same reason, its backup ran after the adoption. The restore into a deployment of one site was then refused, because the backup lists `site-b` ([bug 43](bug-043-restore-forgets-added-sink.md)).
- **Replacement.** The same `is_adopting`. Without `--control`, it exits with 2 if the site accepts writes before the backup. The second restore gets `--ignore-site site-b` if `restore --help` lists that option.
- **On 0.2.0,** the backup lacked 2,226 of 3,000 writes. Now it is refused ([bug 45](bug-045-backup-during-adoption.md)).

## `backup/restored_source_forgets_added_sink.py`

- **No verdict.** It expects the restore to succeed, which is now refused until the operator adds or ignores the sink ([bug 43](bug-043-restore-forgets-added-sink.md)).
- **Replacement.** Without `--control`, it accepts a refusal that contains `the sites [site-b]`. It then exits with 1 unless one `GET` and one `SET` both fail, runs its `sink add`, and repeats the restore.
- **On 0.2.0,** the first restore succeeded and rolled back all 3,000 keys.

## `clients/failed_watch_leaves_exec_unguarded.py`

- **No verdict.** It needs one `EXEC` with a null as proof that an abort was tested. The reply is now an error ([bug 55](bug-055-failed-watch.md)), and no transaction commits.
- **Replacement.** Exactly `EXECABORT Transaction discarded because of: an earlier WATCH of this connection failed` counts as an abort too.
- **On 0.2.0,** 3 of 24 transactions committed.

## `takeover/known_07_refilled_sink_reverts.py`

- **No verdict.** It times out while waiting until `site-c` streams from `site-b` ([bug 7](bug-007-refilled-sink.md)).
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
