# Bug 803: a new leader showed a write that one of two required sinks had

- **Found by** an independent model that read the fix of [bug 612](612-read-of-unconfirmed-fork.md); the simulation reproduced it.
- **Symptom.** With `synchronous_sink_count = 2`, a new source takes a write while both sinks repair other slot groups. Its leader and one sink then fail. The next leader returned the value, which only one sink had.
  The write itself was never acknowledged.
- **Cause.** The stored state marks groups, not writes. The next leader took the write's group for a part of the unconfirmed fork, which one sink confirms.
- **Fix.** If a write needs several sinks, none is admitted while the partition's fork is unconfirmed.
- **Rejected, by reasoning.** A second mask in the stored state needs a new format. Requiring all sinks for an inherited fork would hide the keys for as long as the former source is down.
- **Test.** `SynchronousKeysTest.newLeaderDoesNotConfirmAWriteWithTheOneSinkOfAFork` failed before.
- **Cost.** With that setting, writes after a promotion also wait until one sink has repaired their whole partition.
