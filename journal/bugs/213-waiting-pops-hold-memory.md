# Bug 213: waiting pops at a sink kept their reply reservations

- **Found by** an independent model that tested clients.
- **Symptom.** After five elements of 1 MB, 200 clients in `BLPOP` held 112 MB at an idle forwarding sink, and other commands got `TRYAGAIN`.
- **Cause.** Every waiter that saw an element reserved its size. Those that then got a null waited again with that charge.
- **Fix.** A pop releases the reservation before it waits. With that alone, 4,000 waiters still got 10,000 `TRYAGAIN`s for 200 elements,
  because each attempted every element. A node now starts only as many attempts after periodic reads as the key has elements.
  That was not enough: each refused client sent a new pop, whose first attempt kept the source overloaded, and 3 of 200 elements ended in an unknown outcome.
  So a pop that finds other waiters at a sink starts with the read, and asks the source at the latest at its timeout. Three runs then had no error.
- **Test.** `ForwardingTest.popReleasesItsReplyReservationWhenAnotherClientTakesTheElement` and `waitingPopsForwardOneAttemptPerElement`
- **Cost.** Each large element takes the second round trip again. A pop behind other waiters sees an element only once it has reached the sink.

## Pops of a large list still lost elements

- **Found by** an independent model that tested these fixes, with elements of 1 MB on saturated cores.
  One `RPUSH` of 3,000 elements of 4 KB, for 4,000 waiters at a sink, repeats it.
- **Cause.** Each pop rewrites its list. 3,000 attempts queued at the source, which ran about eight per second, also long after the sink had answered `unknown outcome`.
  Every waiter's poll also read the whole record.

| Fix | Test | Failure without the fix |
|---|---|---|
| The source refuses a forwarded write that has waited there for half of `forward_timeout`. | `ForwardedWritesTest.sourceRunsNoWriteThatHasWaitedForHalfOfTheTimeout` | `expected: ":2" but was: ":1"` |
| The attempts in progress on one key cover at most 32 MiB of records. | `ForwardingTest.recordSizeLimitsTheAttemptsInProgress` | `Expecting empty but was: [ForwardedRequestBatch` |
| Waiters share one read of a record of 32 KiB or more, until an attempt finds no element. | `waitingPopsShareOneReadOfALargeRecordUntilAnAttemptFindsNoElement` | `Expecting AtomicInteger(12) to have value: 4` |
| Pops that have timed out ask the source one at a time. A null also answers those that were waiting when it was requested. | `timedOutPopsShareAnAttemptThatStartedAfterThemAndCoversTheirKeys` | `Expecting empty but was: [ForwardedRequestBatch` |
| An attempt that waits for its client to read earlier replies does not count toward the limit. It blocked the key's other waiters. | `popThatWaitsForItsClientToReadBlocksNoOtherWaiter` | `ConditionTimeout` |

Six nodes ran on four shared cores, for about 18 s after the push.

| Version | `BLPOP` timeout | Delivered | `unknown outcome` | Lost, at least |
|---|---|--:|--:|--:|
| Before | None | 27 | 2,715 | 65 |
| Before | 1 s | 29 | 4,531 | 84 |
| Without the fourth fix | 1 s | 8 | 3,891 | 2 |
| After, two runs | None | 142, 141 | 0 | 0 |
| After, two runs | 1 s | 96, 97 | 0 | 0 |

- **Cost.** The last two runs had about 16,000 `TRYAGAIN`s each. A forwarded write that waits 2.5 to 5 s at the source now gets `TRYAGAIN` too.
  Like any forwarded write, a pop still has an unknown outcome if its reply or changes take longer than `forward_timeout`.
