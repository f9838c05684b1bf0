# Bug 482: each script call of a forwarded transaction had its own counts and digest

- **Found by** an independent model that tested clients.
- **Symptoms.** With 300 subscribed channels, 33,500 queued calls ended a sink with `OutOfMemoryError`. With 500 channels, 600 calls took a round trip each and timed out.
  10,000 calls of a 900 KB script blocked a partition thread of the source for 9 s.
- **Cause.** Each call built, retained and extended its own [subscriber counts](119-forwarded-subscriber-count.md), already when it was queued. The source hashed the script for each call.
- **Fix.** The calls of a transaction form a `ScriptGroup`, which encodes one set of counts when it is sent. The source runs the whole transaction to collect the missing channels,
  and decodes each script and each set of counts once (`ForwardedTaskFactory`). The encoding is unchanged.
- **Test.** In `ForwardingTest`: `scriptsOfATransactionShareOneSetOfCounts`, `oneRoundTripRequestsTheMissingCountsOfATransaction` and `callsOfABatchLoadTheirSharedScriptOnce`.
- **Regression.** An independent model found that the first version discarded each step that lacked a count, so later steps computed and requested the wrong names.
  The whole run now continues, and is discarded afterwards (`Task.requireInput`). The second test covers that.
- **Cost.** A transaction has three attempts in all, not three for each call. That matters only with more than 4 MiB of subscribed names, if a name depends on an earlier count.
