# Bug 520: `RedisCluster.publish()` of redis-py always raised

- **Cause.** redis-py finds the channel by the `pubsub` flag. `COMMAND` reported three flags, and its test compared only those.
- **Fix.** `CommandFlags` lists all of Valkey's flags.
- **Test.** `ValkeyDifferentialTest.reportsArityFlagsAndKeyPositionsAsValkeyDoes` now includes subcommands. That also found the wrong arities of `CLIENT LIST` and `COMMAND LIST`.
