# Bug 624: a leader with free space filled its followers' disks

- **Found by** an independent model that tested disk faults in one site.
- **Symptom.** Two of three nodes reached 0 free bytes. `DEL` then timed out, so clients could free nothing.
- **Cause.** Only the leader's disk decided whether a write was refused.
- **Fix.** Each heartbeat carries the sender's spare space. A partition refuses growth unless a majority of its voters is reachable and has space, or no reachable voter is full.
- **Test.** `LowDiskSpaceTest.refusesGrowthUnlessMostReplicasHaveSpace`
- **Cost.** Eight bytes per heartbeat, from `cluster_version` 2. With one node down and another full, growing writes are refused although the leader has space.
- **What remains.** A full minority still applies every write, until its log waits for space; the expected failure is `LowDiskSpaceTest.fullMinorityDoesNotGrow`. No fix was built.
  Refusing entries would also refuse the deletes that follow them, and the loss of another node would then stop all deletes. It needs the rule of a [full sink](625-full-sink.md): skip the backlog, and receive the final states once they fit.
