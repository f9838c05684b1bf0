# Bug 160: a new source understated the lag of a sink that was just added

- **Found by** the simulation, once it ran `sink add` and `sink remove`.
- **Symptom.** A promoted site reported `pending_writes` 0 for a sink that lacked three writes. A script also showed a `complete_through` after a write that the sink lacked.
- **Cause.** A new source started every sink at the progress of the slowest sink in its last mark. That mark covers only the sinks of its time.
  In all four failing seeds, the former source had removed the sink before the promotion.
- **Fix.** A mark names the sites that it covers, and whether their progress is known; sinks store that list. At a change of epoch, any other site
  starts as unknown, and so does the time at which all sites last agreed. A sink that the former source knew to be emptied stays unknown too.
- **Test.** `SinkMembershipTest.progressCoversASinkThatWasAddedAfterTheLastMark` and `newSourceInheritsTheUnknownProgressOfAWipedSink`
- **Cost.** One byte per mark, and the names once per session or change. Until an uncovered site answers, lags and the loss window start in 1970.
  That includes a sink that is upgraded from 0.2.0 and promoted before its first mark.
