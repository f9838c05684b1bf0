# Bug 641: signals that fell under overload, and exceptions that futures discarded

- **Found by** an independent model that reviewed the design.

| Symptom and cause | Fix | Test |
|---|---|---|
| A consensus thread that lost a quarter of its CPU never reached 75% of CPU time, so it kept the client loops, whose delay grew to 2.2 s. | Time in which it cannot sleep between polls counts as busy. | `NettyPollingEventLoopTest.clientLoopLeavesAPrimaryLoopWhosePollsAreLateWithoutCpuTime` |
| A period without replies had a latency of 0, so a stall of 2 s raised the background rate from 29 to 200 MiB/s. | While the CPUs or the disk are saturated, such a period is as slow as the time since the last completion. Without saturation the requests may be waiting for that very work. | `NodeThreadsTest.stallOnSaturatedResourcesCountsAsLatency`, `OverloadTest.unansweredCommandCountsAsAStallUntilItCompletes` |
| Chains of callbacks discarded their future, and with it any exception. | They end in `Futures.endChain`, which logs exceptions of `java.lang` and `java.util`. It does not stop the node, because one request could then stop each leader in turn. | `FuturesTest` |
| Without CRC-32C instructions, a script with a long string would end the node with `SIGILL`. | Such a processor keeps Lua's own hash function, with a warning. | `StringHashPatchTest` covers the detection. No such processor was available. |

- **Not changed.** No check enforces `endChain`. The slow-node probes omit client loops that have their own thread.
- **Cost.** Two field updates per batch of reads.
