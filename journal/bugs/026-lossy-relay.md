# Bug 26: a relay that lost packets was not detected

[Routing](../decisions/routing.md) has replaced this fix and its tests. `RelayTreeTest` covers a relay that passes nothing on, and `BrokenPathTest` an outage of the sink.

- **Found by** reasoning in [the relay's design](../decisions/relay.md), and reproduced in the simulation.
- **Symptom.** The second sink received nothing although its direct link worked.
- **Cause.** A path counted as available while the relay reported credit. Nothing checked it from end to end.
- **Fix.** Sessions tell their link whether they get replies. If none of a node's sessions with a sink gets one for 4 s, or 30 s behind a backlog, the node goes direct
  for a minute, and twice as long each further time. Replies in a session's first second do not count, because a lossy path still completes handshakes.
- **Test.** `PartialLinkFailureTest.bypassesARelayThatLosesPackets`
- **Cost.** See also [bug 195](195-healthy-relay-suspended.md). Each return to a faulty relay stalls the stream for another 4 s.
