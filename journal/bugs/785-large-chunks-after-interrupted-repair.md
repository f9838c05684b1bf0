# Bug 785: after an interrupted repair, large chunks blocked a slow link

- **Found by** `FullsyncTest.servesMonotonicReadsWhileSinkNodesRestartDuringFullsync`, in all but three of its runs on several commits.
- **Symptom.** On a link of 0.5 Mbit/s, `verify` failed after a restart of a sink's node: "the partition's leader does not answer". New sessions got no reply for over 10 s.
- **Cause.** A chunk's size follows the link bytes per record byte of earlier chunks. A new session first lists keys that the sink already holds, so that ratio fell to 0.0001.
  Up to 64 chunks were then cut at 128 KiB, and each took 4 s of a node's share of the link.
- **Wrong guesses.** A bisection with one run per commit pointed at the larger heap, but the test also failed without it. A slow start by the bytes that the session had sent failed in 3 of 3 runs, because it used the same ratio. A log of each chunk showed the cause.
- **Fix.** A chunk has at most the record bytes that the link sends in 0.5 s.
- **Test.** The same test passed in 4 of 4 runs. It uses real processes; there is no simulated one.
- **Cost.** Chunks are smaller where a node has under 2 Mbit/s of the link. That was not timed.
