# Bug 480: a pop ran after a TLS client's `close_notify`

- **Found by** an independent model that tested clients.
- **Symptom.** A client ended its TLS session and kept the socket open. Its `BLPOP` took an element that was pushed 2 s later, which was lost.
- **Cause.** The fix of [bug 54](054-pop-after-close.md) saw only the end of the TCP input.
- **Fix.** `close_notify` ends the input too.
- **Test.** `SecureDeploymentTest.closeNotifyCancelsAWaitingPop`
- **Cost.** None known.
