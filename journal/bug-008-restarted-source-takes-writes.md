# Bugs 8 and 5: a restarted source took writes before it had asked its sinks

- **Found by** a review of the manual and the simulation; an independent model showed which part is fixable.
- **Symptom.** A former source that was started after a failover acknowledged writes until its links came up, and then took them back. So did a source whose disks had gone back in time.
- **Cause.** A new leader accepted writes at once, however long its partition had been down.
- **Fix.** After a restart of the partition, or 5 s without a leader, writes wait until every sink has answered, for at most 3 s, or 1.5 s while its link is down. A single timeout of 3 s gave clients `CLUSTERDOWN`. Any site fences the source, [a paused one too](bug-079-paused-sink-does-not-fence.md).
- **Test.** `SourceRestartTest`
- **Cost.** After such an outage, writes resume one handshake later, or 1.5 s later if a sink is unreachable.
- **Open.** To a source, a cut looks the same with and without a promotion, and it must accept writes in a cut. Reads do not wait.
