# Bug 744: `import` missed a failover of a standalone origin

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** The exit code was 0 after `FAILOVER` at the origin, and for a replica whose link was down and which lacked 500 keys.
- **Cause.** Only `run_id` was compared, which changes at a restart.
- **Fix.** The import fails if the origin becomes or stops being a replica, or its primary's replication identifier changes. A link that is down is a warning with exit code 1, so that a replica without a primary can still be copied.
- **Test.** `ImportTest.failoverOfTheOriginOrADisconnectedReplicaFailsTheImport`
- **Cost.** None.
