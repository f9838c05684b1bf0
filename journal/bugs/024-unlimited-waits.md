# Bug 24: requests at an overloaded node waited without a limit

- **Found by** `scripts/measure-overload`.
- **Symptom.** With 1,500 connections of 64 requests, the longest wait grew with the run: 48 s after 50 s. Of 60 slow reads, 42 had no reply after 100 s. A submitted write waited out any storage stall.
- **Cause.** The first wait was taken for backpressure, but those connections had not been accepted: Netty accepts 16 per iteration of an event loop, and a saturated one makes few iterations. Separately, no timeout covered a submitted request.
- **Fix.** A loop accepts 512 connections at once, and the longest wait of that run is 6.6 s. A connection without a reply for a whole `stall_timeout` answers its outdated requests with an error, and those that have not started never run. The 60 reads end after 60 s.
- **Commands that run alone** were first left out, because the connection's state depends on their end. Each now has a `Request.timeoutHandler` for that state:
  a `WATCH` counts as failed, a pop stops waiting, and a script without keys leaves its queue. A scan times out only if one page stalls.
  `PUBLISH` and `FLUSHALL` fail without effect behind a timed-out request. A finished transaction is answered, while its messages keep their order.
- **Test.** `OverloadTest`
- **Cost.** A command that needs more than 37 s by default can fail. A pop that times out after its proposal has an unknown outcome, as `LPOP` has.
