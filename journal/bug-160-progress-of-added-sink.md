# Bug 160: a new source understates the lag of a sink that was just added

- **Found by** the simulation, once it ran `sink add` and `sink remove`.
- **Symptom.** A promoted site reported `pending_writes` 0 for a sink that lacked three writes. A script also showed a `complete_through` after a write that the sink lacked.
- **Cause,** from reading the code. A new source starts every sink at the progress of the slowest sink in its last mark. That mark covers only the sinks of its time, so not one that was added since, or whose removal the promotion cancels.
- **Open;** no fix was tried. The mark could identify the sinks that it covers, and any other would start as unknown.
- **Test.** `SinkMembershipTest.progressCoversASinkThatWasAddedAfterTheLastMark`, an expected failure.
