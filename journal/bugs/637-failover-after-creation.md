# Bug 637: a source that was lost just after its creation was never replaced

- **Found by** an independent model that reviewed the release.
- **Symptom.** No sink took over, and `waiting` was empty.
- **Cause.** The mode becomes automatic after the first lease. A site without a stored vote waited 7.5 s before it granted one, in case it had voted on lost disks.
- **Fix.** A voter in the deployment's first epoch grants at once, since no other site can have held its vote. The mode follows the sinks' admission within 2 s in the simulation. If the source is lost before that, `waiting` says so.
- **What remains.** Until then the source writes without a lease, so no sink can replace it safely. A lease from the start would stop all writes until the sinks are installed and filled.
- **Tests.** `AutomaticFailoverTest.sourceThatIsLostJustAfterItsCreationIsReplaced` and `sinkExplainsThatItsSourceWasLostBeforeItHadActivatedTheMode` failed before.
- **Cost.** None.
