# Bug 741: `WAIT` confirmed a write that its site had rolled back

- **Found by** reasoning in [bug 500](500-wait-on-another-connection.md). An independent model that checked the promises then recorded it 14 times.
- **Symptom.** A source acknowledges a write, is replaced and rejoins. `WAIT` on another connection then counts both sinks, although no site has the write.
- **Cause.** `WAIT` took each partition's present position, and the repair had removed the write from that history.
- **Fix.** A partition answers `WAIT` with an error while it lists lost writes, and counts no sink while a repair is listing them. `apply` ends that by restoring the writes, and `discard` by the operator's decision.
  The list is durable, so this holds across restarts and leader changes, without a change of format or protocol. `WAIT 0`, with which libraries probe, returns 0.

| Option, rejected by reasoning | Why it fails |
|---|---|
| One error for each connection that was open at the rollback | A crash of the source closes them all, and libraries connect lazily. |
| Errors for a fixed time | A client can repeat its `WAIT` for longer. |
| No error on a new connection that has written | ioredis and Lettuce share it between callers. |

- **Test.** `SiteWaitAfterRollbackTest`
- **Cost.** `WAIT` is unavailable at a former source until its lost writes are resolved. Other sites and synchronous keys are unaffected.
- **Remains.** After a `discard`, or the loss of all the site's disks, a new connection's `WAIT` no longer covers those writes. It is the same request as that of a client that never wrote them, which must succeed eventually.
