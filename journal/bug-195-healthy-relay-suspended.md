# Bug 195: an outage of a sink suspended a healthy relay

- **Found by** an independent model that tested the fix of [bug 26](bug-026-lossy-relay.md).
- **Symptom.** After an outage of 10 s, the source sent two copies for a minute. Both sinks lagged 17 s at 70% of the link.
- **Cause.** Any silence was attributed to the relay, and the length of the next suspension never fell.
- **First fix.** The relay was suspended only if the direct path got a reply within 2.5 s. A sink that recovered in that time still suspended it: two paths that are tried in turn cannot be compared.
- **Fix.** While relayed sessions get no reply, the source probes the sink directly. The path changes only once the sink has answered probes for 3 s of that silence.
  Time on a working relay shortens the next suspension; that part has no test.
- **Test.** `PartialLinkFailureTest.keepsTheRelayAfterAnOutageOfTheSink`
- **Cost.** Five probes per second and partition during the silence.
- **Limit, by reasoning.** A sink that answers probes for 3 s but commits nothing, and recovers in the next 2.5 s, still suspends the relay.
