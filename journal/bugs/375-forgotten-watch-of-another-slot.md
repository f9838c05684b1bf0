# Bug 375: a forgotten watch let a later transaction run unguarded

- **Found by** an independent model that tested the fix of bug 208.
- **Symptom.** ioredis sends `UNWATCH` to a random node. After a leader change, the former leader served a later `WATCH` of another slot as a follower, and then redirected its transaction, which committed without the watch.
- **Cause.** The rules against redirecting a watching connection looked only at the first watched key's slot.
- **Fix.** They apply to every watched slot. Such a transaction fails with `CROSSSLOT`, as it does without a leader change.
- **Test.** `WatchFailureTest.forgottenWatchOfAnotherSlotLetsNoTransactionBeRedirected` failed with `MOVED`.
- **Cost.** At most 2 KiB per connection that has watched a key.
