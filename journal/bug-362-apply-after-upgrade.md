# Bug 362: `lost-writes apply` undid writes that 0.2.0 had made

- **Found by** an independent model that tested upgrades.
- **Symptom.** A promoted site of 0.2.0 ran `FLUSHALL`, or an `SADD` that found its member. After the upgrade, `apply` undid them without `--overwrite`.
- **Cause.** The source trusted its record of such writes, although 0.2.0 had not kept one.
- **Fix.** A sink's record from an earlier format counts as released, so every lost write of that sink is a conflict.
- **Test.** `SinkRecordUpgradeTest`
- **Cost.** Lost writes from before an upgrade need `--overwrite`.
