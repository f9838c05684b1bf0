# `UpgradeCheck` missed the middle of the fullsync of 0.2.0

- **Symptom.** Its set-up often found `fullsync_progress` at 1 after the cut that should interrupt the repair.
- **Cause.** That field counts closed gaps, and the partitions of 0.2.0 finish together. In one run it stayed 0 for 32 s, so the cut came too late.
- **Fix.** The set-up measures the repaired share of 500 keys by reading them at the sink. The limits are unchanged.
