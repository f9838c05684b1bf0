# Seed 400001330: the checker demands too wide a window of a restore

At `5ef4feb3`, `LossWithinReportedWindow` failed because a restored site lacked a write of 8.8 s, and its window began at 16.8 s. That is neither bug 13 nor a regression.

- **What happened.** The write was lost by the promotion at 8.7 s, whose window covered it. Its site held it in epochs 3 and 5, and dropped it when it rejoined at 19.9 s. The backup is from epoch 9 at 30.4 s, and the same node restored it.
- **Cause.** A restore has no previous epoch in `EpochHistory`, so `coversEpoch` holds for every earlier one. A later write of the key usually hides that.
- **Check.** The seed passes at that commit if a restore must cover only the backup's epoch, the epochs that this one must cover, and later ones.
- **State.** The checker is unchanged, so it is too strict in this case. The seed passes at `af9f6dc2` without any change to the checker's rule for restores.
