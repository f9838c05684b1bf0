# Bug 470: a source refused writes while it waited for its sinks

- **Found by** a model that followed one unexplained `CLUSTERDOWN` of a bulk load on a busy host. That run's cause is not proven, but a pause repeats its symptom.
- **Symptom.** After SIGSTOP for 1.8 s, writes got `CLUSTERDOWN`: all of them if a sink had become unreachable in the pause, and one or two even with a healthy link.
- **Causes.**
  1. The [wait of a resumed source](008-restarted-source-takes-writes.md) refused writes as `UNAVAILABLE`, which a node retries for `clients.hold_timeout`, 2 s.
     The wait lasts up to 3 s, and the pause itself counted toward those 2 s.
  2. The wait counted ticks of 25 ms. With a tick every 220 ms, its 1.5 s would take 13 s.
- **Fixes.** The wait has its own failure, `AWAITING_SINKS`, for which the node extends the hold by `clients.stall_timeout`.
  Each tick adds its real duration, up to 250 ms.
- **Tests.** `RoutingTest.onlyAWriteThatAwaitsTheSinksOutlastsTheHoldTimeout` and `SourceRestartTest.delayedTicksDoNotProlongTheWaitForAnUnreachableSink`; both failed before.

Sixteen clients wrote to real processes while all source nodes were paused. Each row has two pauses, of 1.8 and 2.5 s, in sites of one and of three nodes.

| Sink | Errors before | Errors after | Longest wait after SIGCONT, now |
|---|--:|--:|--:|
| Reachable | 4 | 0 | 0.33 s |
| Cut off before the pause | 1 | 0 | 1.57 s |
| Cut off in the pause | 60 | 0 | 1.57 s |
| Paused too; 1.8 s only | 17 | 0 | 2.06 s |

- **Cost.** A starved node gives its sinks less time to answer than before. Held writes keep their memory for longer.
- **Not changed, by reading the code.** Each further pause of 1.5 s restarts the wait, because a promotion may have happened in it. A stall of one partition thread starts a wait only after 5 s.
- **Other kinds of write.** The source passes `AWAITING_SINKS` on to a forwarding sink, which extends its hold too, and `FLUSHALL` repeats such a page for as long.
  `ForwardedWritesTest.sourceTellsASinkThatItAwaitsAnotherSink` and `NodeCommandsTest.repeatsAFlushWhileTheSourceAwaitsItsSinks` failed before.
