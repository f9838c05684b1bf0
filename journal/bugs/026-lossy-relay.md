# Bug 26: a relay that lost packets was not detected

[Routing](../decisions/routing.md) has replaced this fix and its tests. `RelayTreeTest` covers a relay that passes nothing on, and `BrokenPathTest` an outage of the sink.

- **Found by** reasoning in [the relay's design](../decisions/relay.md), and reproduced in the simulation.
- **Symptom.** The second sink received nothing although its direct link worked.
- **Cause.** A path counted as available while the relay reported credit. Nothing checked it from end to end.
- **Fix.** Sessions tell their link whether they get replies. If none of a node's sessions with a sink gets one for 4 s, or 30 s behind a backlog, the node goes direct
  for a minute, and twice as long each further time. Replies in a session's first second do not count, because a lossy path still completes handshakes.
- **Test.** `PartialLinkFailureTest.bypassesARelayThatLosesPackets`
- **Cost.** See also [bug 195](195-healthy-relay-suspended.md). Each return to a faulty relay stalls the stream for another 4 s.

## After routing

A probe takes the connections of the packets and passes the same checks of the route, so only the relay's two codecs lie outside its path.
The first test stalled the encoder under load, which fills a queue, and passed. With a stalled decoder, or with 500 bytes/s, the relay was not bypassed within the test's 15 s.

| Option | Verdict |
|---|---|
| Queue probes behind the codecs' frames | A value of 16 MiB would look like a failed path, as in bug 195. |
| Let the sessions judge the path again | They cannot tell a lossy relay from a stalled sink. |
| Relay no probe while a codec has been busy with one frame for 5 s | Chosen. The usual failover follows, and the path stays unused while the stall lasts. |

`RelayTreeTest.bypassesARelayThatAnswersProbesButPassesNoPacketOn` has the four cases. Three failed before.
