# Bug 22: TLS handshakes filled a very slow link

- **Found by** [a run at scale](../measurements/scale.md), and reproduced on three idle local sites of five nodes, with TLS, at 0.4 Mbit/s.
- **Symptom.** The sinks streamed before a cut of 15 s. After each of three cuts, no sink connected within 50 s.
- **Cause.** Each disconnected link started six handshakes a second, and backed off only once one was partly answered. The first messages alone filled the link.
  The network wrapper of `local` also hid partial answers.
- **Fix.** A link has one active handshake with its preferred gateway and one with another. An unanswered one counts for 1.5 s. Attempts that TCP has not connected cost little, and are not limited.
  The sinks then streamed 17, 20 and 21 s after three cuts.
- **Test.** `GatewayDialerTest.limitsUnansweredHandshakesAndReconnectsWithinThreeSeconds`
- **Cost.** With TLS behind a proxy that loses the connections of a cut, a reconnection can take 1.5 s longer.
- **Failed attempt.** Unanswered handshakes doubled the dialing period up to 2 s. Three cuts still ended without a connection.
