# Bug 852: `WAIT` confirmed a lost write that changed no byte, once the link had healed

- **Found by** an independent model that tested the fixes of [bug 745](745-wait-for-unchanged-write.md) and [bug 801](801-wait-at-sink-for-unchanged-write.md).
- **Symptom.** A successor creates a session. The cut-off former source answers `DEL` of it with 0. After the heal, `WAIT 2` returns 2, every site has the session, and nothing is listed.
- **Cause.** Those fixes only delayed the count. The write's position is part of the new history, and the write leaves no trace, so the rejoin had nothing to list.
- **Fix.** While a member is silent, such a write gives one of its keys a new version, or a tombstone, unless another one of the partition has got one in the last 500 ms (`UnchangedWriteVersions`).
  A sink accepts a successor only after 1 s of silence. So that one is either lost too, or proves that no successor had written. In both cases the existing rules give the right answer, on every connection and after a restart.

| Rejected option | Why |
|---|---|
| Fail a wait whose position is the fork of an undrained epoch | It misses a later `WAIT` on another connection, and fails one for a last write that has survived. |
| A stored flag instead of a listed key | `WAIT` would fail until a `discard` of an empty list. |
| No new version after *any* change in the last 500 ms, which was built first | That change can be an expiry, which is not listed; `lostWriteThatChangedNothingIsListedAlthoughItFollowsAnExpiry` failed. |
| A new version for every such write during an outage | Each idempotent write of a long cut would become a key to repair. |

- **Test.** `SiteWaitFreshnessTest.lostWriteThatChangedNothingFailsEveryWaitAfterTheRejoin`; all four cases failed before.
  `LostWriteListTest.listsAWriteThatChangedNoByteOnlyIfItsSourceWasCutOff` replaces a test that demanded an empty list after such a write in a cut, which is the cause of this bug.
- **Cost.** While a sink is silent, at most two more changes per second and partition. Such a change aborts a transaction that watches its key, and is listed even if the successor has not touched the key.
- **Remains.** A record above 1 MiB, or 64 KiB on a full disk, gets no new version, because it would be encoded on the partition's thread without reserved memory. `SiteWaitFreshnessTest` has an expected failure for that.
  Nor does a `FLUSHALL` of an empty partition, which has no key.
  A command whose condition fails, such as `SET NX`, counts as a read.
