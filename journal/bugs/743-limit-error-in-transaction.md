# Bug 743: a transaction continued after one command had exceeded a limit

- **Found by** an independent model that tested clients.
- **Symptom.** `MULTI; LRANGE q 0 -1; DEL q; EXEC` deleted a list of 72 MB without returning it. `SUNIONSTORE` and `DEL` lost a set of 40 MB. `redis.pcall` did the same.
- **Cause.** A limit error inside one step became that step's reply, like `WRONGTYPE`. Only a limit that several steps exceeded together failed the whole.
- **Fix.** `CommandException` marks limit errors, a script's time and memory included, and neither a step nor `redis.pcall` catches them.
- **Test.** `LimitsTest.failsAWholeTransactionIfOneCommandExceedsALimit` and `scriptCannotCatchTheLimitOfOneCommand`
- **Cost.** A program that relied on the other commands running now gets one error for the transaction.
