# Two limits of lost writes that stay

Both were reconsidered by reasoning. Their alternatives had been built and undone before, and were not built again.

## `apply` can undo an unrecorded write of release 0.1.0 or 0.2.0

Take two runs in which a cut-off source of such a release acknowledges `SET key lost`. In the first, its successor receives no command. In the second, it acknowledges `DEL key`, which finds nothing.
Those releases store nothing for that `DEL`, so all disks are equal after the upgrade, and `apply` must do the same in both runs.
It should repeat the write in the first run ([bug 74](../bugs/074-upgrade-during-rejoin.md)), and keep it in the second ([bug 362](../bugs/362-apply-after-upgrade.md)). No rule does both.

Making every such write a conflict leaves only `--overwrite`, which also undoes recorded changes. So the operator decides: a plain `apply` keeps it, and `--epoch` or `--key` repeats it, counts it in `pre_upgrade_count`, and warns. Incidents after an upgrade are not affected.

## `loss_window.start` omits a removed source that was never fenced

Take two runs in which a source is cut off, replaced and removed. In the first it was destroyed, and in the second it keeps acknowledging writes. No message distinguishes them.
One interval that covers every loss must therefore start before that failover and stay open, in both runs and in every later report. It would then say nothing about any later promotion.
That version was built for [bug 155](../bugs/155-removed-source-in-no-window.md), and undone as a wrong report in [bug 228](../bugs/228-restore-forgets-removed-source.md).

So a report needs two intervals. The promotion that replaced the site has reported an open `loss_window`, and each later report names the site in `unfenced_removed_sites`.
`source_fenced` stays false beside such an entry ([bug 790](../bugs/790-final-window-beside-removed-source.md)). Adding an empty site under that name states that the former one is destroyed, and closes its window.
