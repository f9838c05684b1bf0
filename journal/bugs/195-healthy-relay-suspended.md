# Bug 195: an outage of a sink suspended a healthy relay

[Routing](../decisions/routing.md) has replaced this fix and its tests. `RelayTreeTest` covers a relay that passes nothing on, and `BrokenPathTest` an outage of the sink.

- **Found by** an independent model that tested the fix of [bug 26](026-lossy-relay.md).
- **Symptom.** After an outage of 10 s, the source sent two copies for a minute. Both sinks lagged 17 s at 70% of the link.
- **Cause.** Any silence was attributed to the relay, and the length of the next suspension never fell.
- **First fix.** The relay was suspended only if the direct path got a reply within 2.5 s. A sink that recovered in that time still suspended it: two paths that are tried in turn cannot be compared.
- **Fix.** While relayed sessions get no reply, the source probes the sink directly. The path changes only once the sink has answered probes for 3 s of that silence.
  Time on a working relay shortens the next suspension; that part has no test.
- **Test.** `PartialLinkFailureTest.keepsTheRelayAfterAnOutageOfTheSink`
- **Cost.** Five probes per second and partition during the silence.

## A sink whose disk stalls

- **Symptom.** In the simulation, log syncs that stalled for 4.2, 5, 6 or 14 s suspended the relay.
- **Cause.** A probe's reply needed no sync, whereas a session's replies did.
- **Fix.** A sink that is receiving a session's packets answers a probe after an empty log entry. A paused sink still needs no disk to reveal its source's rollback.
- **Test.** `keepsTheRelayAfterADiskStallAtTheSink`: "[the relay is in use] Expecting value to be true but was false".
- **Cost.** One log entry per probe while a session is silent.
