# Bug 119: `PUBLISH` in a forwarded script counted the source's subscribers

- **Found by** an independent model that tested clients.
- **Symptom.** It returned 0, although a subscriber at the sink got the message.
- **Cause.** The script runs at the source, and its messages are published at the sink.
- **Fix.** A forwarded script that mentions `publish` carries the subscriber counts of its node (`SubscriberCounts`).
  At first a channel beyond 4 KiB of names counted as 0. Now the source discards such a run, with its transaction, and names the channels.
  The sink sends the script again with their counts, and a third time with up to 4 MiB of names. If that does not suffice, it fails without effect.
- **Failed attempt (bug 183).** Ending the batch at the first missing count took a round trip per pipelined script. The source now runs the rest
  without effect and requests their counts too (`oneRoundTripRequestsTheMissingCountsOfAPipeline`). A name that depends on the previous script still takes its own round trip.
- **Test.** `ForwardingTest.forwardedScriptCountsTheSubscribersOfTheSink` and `transactionThatLacksASubscriberCountTakesEffectOnceAndInOrder`
- **Cost.** If the node has subscribers, up to about 4 KiB per such script and about 12 bytes per other script. A missing count costs a round trip.
