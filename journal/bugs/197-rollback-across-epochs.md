# Bug 197: a source on disks from an earlier epoch overwrote newer values

- **Found by** an independent model that tested the fix of [bug 178](178-paused-sink-ahead-of-source.md).
- **Symptom.** A source's disks were copied while its sink was paused. After a switchover and back, it restarted on the copy, served an old value
  and replaced a newer one without a conflict. The new test showed the same without a pause, until the adoption had finished.
- **Cause.** The sink announced an epoch that named the source, which raised its own above it. The raise ended the wait for the sinks.
  The check for lost writes then ignored the sink's position, because it was in an epoch that the source did not know as its own.
- **Fix.** A raise continues the wait, and each announcement of a higher epoch restarts its timeout. The sink stores since which epoch its source has been the same site,
  and states in `Hello` and `ProbeReply` whether that source must know the epoch of its position. If the source does not, it stops, as after a rollback within an epoch.
  It announces its raised epoch to a paused sink, so that the promotion of that sink chooses a higher one.
- **Rejected by reasoning.** Adopting behind a barrier: a source that wrote during a cut has reused versions of its lost writes, and adoption takes equal versions for equal writes.
  Stopping instead of raising: the announcement of a lagging sink can cause the raise first.
- **Tests.** `SourceRestartTest.sourceOnDisksOfAnEarlierEpochStopsUntilASinkIsPromoted` and `sinkWithOnlyTheWritesOfAnIntermediateSourceStopsARolledBackSource`; all seven cases failed before.
- **Cost.** Eight bytes of replication state, and one byte in two messages. Such a source no longer adopts from an unpaused sink; the operator promotes that sink.
