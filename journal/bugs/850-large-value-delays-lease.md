# Bug 850: a large value on a slow link made a healthy source refuse writes

- **Found by** a model that read the code of [automatic failover](../decisions/automatic-failover.md).
- **Symptom.** While one frame needed more than 5 s on the links to both sinks, the source answered `CLUSTERDOWN`.
- **Cause.** Lease requests were packets in the stream's queue, and a frame is decoded only when it is whole.
- **Fix.** A request or grant is a chunk of its own, which passes the queued frames as a probe does, also at a relay. It needs `cluster_version` 2.
- **Rejected, by reasoning.** A second connection doubles the handshakes after a cut. Priority for all calls between sites would put pages of megabytes outside the pacing.
- **Test.** `ApparentSilenceTest.sourceKeepsItsLeaseWhileLargeFramesOccupyBothLinks` failed before.
- **Cost.** These messages are not compressed. There are at most five rounds a second, of a few hundred bytes per sink; not measured.
