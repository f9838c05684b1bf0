# Bugs 8 and 5: a restarted source took writes before it had asked its sinks

- **Found by** a review of the manual and the simulation; an independent model showed which part is fixable.
- **Symptom.** A former source that was started after a failover acknowledged writes until its links came up, and then took them back. So did a source whose disks had gone back in time.
- **Cause.** A new leader accepted writes at once, however long its partition had been down.
- **Fix.** After a restart of the partition, or 5 s without a leader, writes wait until every sink has answered, for at most 3 s, or 1.5 s while its link is down. A single timeout of 3 s gave clients `CLUSTERDOWN`. Any site fences the source, [a paused one too](079-paused-sink-does-not-fence.md).
- **Test.** `SourceRestartTest`
- **Cost.** After such an outage, writes resume one handshake later, or 1.5 s later if a sink is unreachable.

## Reads after a restart, and writes after a pause

- **Found by** an independent model that reviewed the remaining cases. With reachable sinks, neither is like a cut.
- **Symptom.** A source on older disks answered reads until its links came up. A former source whose nodes resumed from a pause acknowledged writes.
- **Cause.** Only writes waited, and only at a new leader.
- **Fix.** The leader commits the end of its wait, and each restarted replica delays reads until it has applied that (`RestartReadGate`).
  A leader that has not run for 5 s opens new sessions and waits again. Answering `LOADING` or redirecting to the leader was rejected: each restart would fail reads.
- **Test.** `SourceRestartTest.sourceOnOlderDisksAnswersNoRead` and `resumedFormerSourceRunsNoOperation`; all four cases failed before.
- **Cost.** By design, not measured: a restarted follower's first reads wait up to 1 s for the leader's checkpoint, or 3 s if its clock is ahead.

## Reads after a pause

- **Symptom.** A former source that resumed from a pause answered outdated reads until its first contact with a sink.
- **Cause.** The read gate opened once per process.
- **Fix.** A source commits a checkpoint every second, so the gate closes again at a replica that has applied nothing for 5 s on its monotonic clock.
  A waiting leader says so in its checkpoints, and the gate does not time out while it does.
- **Test.** The four `READ` cases of `resumedFormerSourceRunsNoOperation`, which failed before.
- **Cost.** One clock reading per batch of reads. By design, not measured: 5 s into a storage stall of a source with sinks, reads wait once for 3 s.

## Writes after a pause of 1.5 to 5 s

- **Symptom.** `promote` replaces a source after 2 s of silence, but a resumed source asked its sinks only after 5 s.
- **Fix.** `PauseDetector` notices when the whole process has not run for 1.5 s. The leader then waits as after a restart, and so does a resumed follower that is elected before the next checkpoint.
- **Rejected.** A lower limit for the age of the last checkpoint: ordinary elections would wait for sinks. A lower limit for the partition's thread: each slow disk would close sessions.
- **Test.** `SourceRestartTest.formerSourceAcknowledgesNoWriteAfterAPauseOfTwoSeconds`; all three cases acknowledged writes before.
- **Cost.** After such a pause, writes resume one handshake later, or 1.5 s later if a sink's link is down.

## A suspended machine, and a forced promotion within a short pause

- **Found by** an independent model that reviewed the design, and the expected failure of this entry.
- **Symptom.** A source that resumed from a suspend ran reads and writes at once. One that was paused for under 1.5 s, while its links were down and another site was forced, acknowledged writes after they had returned.
- **Cause.** The monotonic clock stops in a suspend. `promote --force` needed no time, so no threshold could be short enough.
- **Fix.** The pause detector, the barrier and the read gate take the larger age of both clocks. A forced promotion asks the source, and forks without its answer only after 2 s.
  So the source has either promised, been paused for long enough to notice, or been running without links, which is the first row below.
- **Tests.** `SourceRestartTest.formerSourceRunsNoOperationAfterASuspend` and `formerSourceAcknowledgesNoWriteAfterAPauseThatEndsWithAForcedPromotion`; all five cases failed before.
  With links that stayed up, pauses of 0.4 to 1.4 s lost nothing even before, because the probe waits for a connected site.
- **Cost.** A forced promotion without the source takes 2 s longer. A forward step of the wall clock by 1.5 s counts as a pause. Reads kept the threshold of 5 s until [bug 800](800-read-after-short-pause.md).

## What remains

`UndetectedFaultTest` has an expected failure for each row.

| Case | Verdict |
|---|---|
| A cut-off former source acknowledges writes | Impossible: a cut looks the same with and without a promotion, and writes must succeed in a cut. |
| A cut-off source on older disks serves them | Impossible: it equals a source that lost power during a cut. |
| A paused leader replies after `loss_window.end` | Impossible: the pause can follow any last check. |
| A lost delete beyond the tombstone bound is not listed | Impossible in bounded space, since deletes must succeed in a cut. |
