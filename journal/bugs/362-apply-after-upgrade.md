# Bug 362: `lost-writes apply` undid writes that 0.2.0 had made

- **Found by** an independent model that tested upgrades.
- **Symptom.** A promoted site of 0.2.0 ran `FLUSHALL`, or an `SADD` that found its member. After the upgrade, `apply` undid them without `--overwrite`.
- **Cause.** The source trusted its record of such writes, although 0.2.0 had not kept one.
- **Failed attempt.** A sink's record from an earlier format counted as released, so every lost write of that sink was a conflict. That brought back [bug 74](074-upgrade-during-rejoin.md):
  only `--overwrite` could apply them, which also replaces every key that has really changed. That is worse, so the change was undone.
- **Open.** The earlier release stored nothing about such writes, so their keys look like unchanged ones. The expected failure is `SinkRecordUpgradeTest`.
- **Now a stated limit** in `docs/reference/limits.md`. `apply` counts the keys from before an upgrade as `pre_upgrade_count`, and prints a warning.
