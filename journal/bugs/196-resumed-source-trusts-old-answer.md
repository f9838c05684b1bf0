# Bug 196: a resumed source trusted an answer from before its pause

- **Found by** an independent model that tested the fix of [bug 8](008-restarted-source-takes-writes.md).
- **Symptom.** A source node was stopped by SIGSTOP, and its paused sink was promoted. After SIGCONT it acknowledged 20 of 20 writes.
- **Cause.** After a pause, the leader only closed its sessions. An earlier probe reply or refusal still counted as an answer.
- **Fix.** One flag records an answer. A pause clears it and changes the identifier of the probes, so a reply in transit does not count either.
  A sink whose site knows a higher epoch no longer answers a probe with its position while its partition is entering that epoch.
- **The same mistake elsewhere.** The refusal of an earlier handshake stayed valid while a later session adopted from the sink,
  so an unforced `sink reset` could discard the only copy of a write. The start of an adoption now revokes such a refusal.
  A refusal by an adoption stays until one finishes, because it advises the reset.
- **Tests.** `SourceRestartTest.resumedFormerSourceRunsNoOperation` and `PausedSinkDataTest.earlierRefusalPermitsNoUnforcedResetDuringAnAdoption`; both failed before.
- **Cost.** One round trip to a paused or refused sink after a pause.
