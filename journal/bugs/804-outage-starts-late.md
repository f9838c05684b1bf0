# Bug 804: a former source answered a read after a pause of its followers

- **Found by** a variation of the test of [bug 800](800-read-after-short-pause.md), in the simulation.
- **Symptom.** Two of three source nodes are paused, and a sink is forced to be the source, which takes 6.3 s. They resume at once. The third node then answered a read as the source.
- **Cause.** That node had not been paused, so only the age of the last checkpoint could show the outage. As the leader, it had proposed checkpoints for 2 s without a majority, and the followers committed them later. The last was 4.9 s old.
- **Fix.** A leader records that it is active only while a majority of its voters is current, so the outage starts at most 0.6 s late.
- **Test.** `SourceRestartTest.formerSourceRunsNoOperationAfterAPauseOfItsFollowers`; one of its six cases failed before.
- **Cost.** A source waits for its sinks after 5 to 5.6 s without a majority, instead of up to 7 s.
