# Bug 260: a rejoining site dropped the changes after a large write

- **Found by** [the extended simulation](../decisions/extended-simulation.md), with a reduced limit.
- **Symptom.** With a transaction of 4.1 MiB every 30 to 200 ms, a comparison failed and the rejoin took 30 to 40% longer. It ended only because no write fell between a repair and its comparison.
- **Cause.** To bound its exports, a former source dropped every change beyond 4 MiB of a log entry, whether or not that exported anything.
- **Fix.** It drops only a change that replaces a lost write. Each of those is replaced once.
- **Test.** `FullsyncProgressTest.formerSourceRejoinsDuringLargeTransactions`
