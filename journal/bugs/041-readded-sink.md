# Bug 41: `sink remove` and `sink add` stopped the whole source

- **Found by** two independent models that tested takeover and fullsync.
- **Symptom.** Every partition answered `LOADING`, and `status` advised promoting the sink, which lacked all writes since the removal.
- **Cause.** The removal deleted the record of what the sink had received, so its position looked like a write that the source had lost.
- **Fix.** `SourceState` keeps the runs of a removed sink. Without them, only that sink is refused, unless it is beyond the position of its addition. Accepting every lower position was rejected, because it disables the detection of a rollback. A directive from before an addition no longer removes that sink.
- **Test.** `SinkMembershipTest.sinkThatIsAddedAgainConvergesWhileTheSourceServes`, `sinkThatIsAddedAgainStillRevealsARollbackOfTheSource`
- **Cost.** One record per removed sink in the replication state. A sink that an earlier release removed needs `sink reset`.
