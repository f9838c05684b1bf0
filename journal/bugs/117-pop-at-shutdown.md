# Bug 117: `BLPOP k 0` returned a null on SIGTERM

- **Found by** an independent model that tested clients.
- **Symptom.** A pop without a timeout reported a timeout.
- **Cause.** A closing connection ended the wait as a timeout does.
- **Fix.** It ends with `TRYAGAIN`.
- **Test.** `BlockingCommandsTest.failsAPopWithoutATimeoutWhenTheNodeStops`
