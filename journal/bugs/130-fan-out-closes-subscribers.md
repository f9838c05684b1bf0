# Bug 130: one message closed subscribers that read promptly

- **Found by** an independent model that tested clients.
- **Symptom.** A message of 64 KiB closed 2,400 of 4,000 connections.
- **Cause.** All copies were charged before any was sent, so they exhausted the memory for clients.
- **Fix.** `FanOutPacer` lets subscribers drain after each eighth of that memory.
- **Test.** The test of bug 129.
- **Cost.** While stalled clients hold over a quarter of that memory, each eighth of fan-out waits 1 s. That became [bug 146](146-fan-out-pacing.md).
