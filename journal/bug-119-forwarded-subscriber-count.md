# Bug 119: `PUBLISH` in a forwarded script counted the source's subscribers

- **Found by** an independent model that tested clients.
- **Symptom.** It returned 0, although a subscriber at the sink got the message.
- **Cause.** The script runs at the source, and its messages are published at the sink.
- **Fix.** A forwarded script that mentions `publish` carries the subscriber counts of its node (`SubscriberCounts`). **This is incomplete:** beyond 4 KiB of names, a channel that is not in `KEYS` or `ARGV` can count as 0. An exact count there needs a second round trip or an unbounded request; neither was tried. Delivery is not affected.
- **Test.** `ForwardingTest.forwardedScriptCountsTheSubscribersOfTheSink`
- **Cost.** Up to about 4 KiB per such script, if the node has subscribers.
