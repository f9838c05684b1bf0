# Bug 195: an outage of a sink suspended a healthy relay

- **Found by** an independent model that tested the fix of [bug 26](bug-026-lossy-relay.md).
- **Symptom.** After an outage of 10 s, the source sent two copies for a minute. Both sinks lagged 17 s at 70% of the link.
- **Cause.** Any silence was attributed to the relay, and the length of the next suspension never fell.
- **Fix.** The relay is suspended only if the direct path gets a reply within 2.5 s. Time on a working relay shortens the next suspension; that part has no test.
- **Test.** `PartialLinkFailureTest.keepsTheRelayAfterAnOutageOfTheSink`
- **Open.** A sink that recovers just as the path changes still suspends the relay: `keepsTheRelayIfTheSinkRecoversDuringTheDirectProbe`.
