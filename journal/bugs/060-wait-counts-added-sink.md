# Bug 60: `WAIT` counted an added sink that lacked the writes

- **Found by** an independent model that tested clients.
- **Symptom.** `SET`, `WAIT 1`, `sink add` and `WAIT 2` returned 2.
- **Cause.** A connection forgot a position once all sinks of the time held it. `WAIT` also took the lowest count of its partitions, although each could be counting another sink.
- **Fix.** A connection keeps its last position in each partition. Leaders answer with the names of sinks, and `WAIT` counts their intersection.
- **Test.** `ForwardingTest.waitCountsNoSinkThatWasAddedAfterAConfirmation` and `waitCountsNoSinkThatLacksTheWriteOfOnePartition`
- **Cost.** Each `WAIT` asks the leader of every partition that its connection has ever written, and so waits for an election in any of them.
