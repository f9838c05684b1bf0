# Bug 65: `apply` undid writes that changed no byte

- **Found by** an independent model that tested takeover.
- **Symptom.** Without `--overwrite`, it undid a newer `SADD`, `ZADD`, `PERSIST`, `EXPIREAT` and `GETEX`.
- **Cause.** Only some removals were recorded.
- **Fix.** Every command that finds its effect present calls `Keyspace.putReplayableWrite`, and `WriteKeyspace` reports each key that it leaves unchanged.
- **Test.** `UnchangedWriteTest.applyKeepsTheNewerWrite`
- **Cost.** More conflicts in `apply`.
