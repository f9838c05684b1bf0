# Bug 473: new pops of a large list starved the waiting ones

- **Found by** an independent model that tested the fix of [bug 213](213-waiting-pops-hold-memory.md).
- **Symptom.** Forwarded `BLPOP`s of a list of 2 to 3 MB got `TRYAGAIN` on an otherwise idle system.
- **Cause.** The limit of 32 MiB admitted whichever pop read next. A new pop reads at once and an old one every 500 ms, so old ones waited until 2 s after their timeout.
- **Fix.** Pops that the limit refuses form a queue, and a finished attempt wakes the first. A pop leaves it when its key is gone, or its client closes or reads no replies.
- **Test.** `ForwardingTest.popsOfALargeRecordStartInTheOrderOfTheirArrival`, seen failing.
- **Cost.** A woken pop reads the record itself.

Consumers repeated `BLPOP key 1` at a sink for 10 s, on a refilled list of 2.5 MB. Each case ran once, on a host with a load average of about 200.

| Consumers | Elements before | `TRYAGAIN` before | Elements after | `TRYAGAIN` after |
|--:|--:|--:|--:|--:|
| 16 | 576 | 1 | 1,028 | 0 |
| 64 | 839 | 63 | 1,097 | 0 |
| 200 | 995 | 458 | 1,080 | 31 |

The remaining errors are overload: at about 100 pops per second, 200 consumers wait 2 s on average, and the limit is 3 s.
