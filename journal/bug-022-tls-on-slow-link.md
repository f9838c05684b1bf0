# Bug 22: TLS handshakes fill a very slow link (open)

- **Found by** [a run at scale](scale.md), and reproduced on three idle local sites of five nodes, with TLS, at 0.4 Mbit/s.
- **Symptom.** The sinks streamed before a cut of 15 s. No link connected within 50 s after it, and the link stayed full.
- **Probable cause.** Each disconnected link starts six handshakes a second, and backs off only once one is partly answered. The first messages alone can fill the link.
- **Fixed part.** The network wrapper of `local` hid a partial answer, so local sites never backed off. That did not end the failure.
- **Failed attempt.** Handshakes that TCP had connected but that got no answer doubled the dialing period up to 2 s. Three cuts still ended without a connection, and the change was dropped.
  A longer period was not tried: behind a proxy it would delay every reconnection beyond the 3 s on which the order of promotions relies.
- **No expected failure.** A simulation that charged 1,500 bytes for the first message of each connection reconnected, so the cause above is not confirmed.
