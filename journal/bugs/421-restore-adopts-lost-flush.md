# Bug 421: a restore adopted a former source's lost writes with its replicated transactions

- **Found by** an independent model that tested the fix of [bug 305](305-restore-revives-delete-in-gap.md), of which it is a regression.
- **Symptom.** After a failover, the new source was restored beside a sink in a fullsync. The former source's lost `FLUSHALL` deleted 100 of 100 keys that both other sites had served, unlisted. With pipelining clients, most lost writes were adopted.
- **Cause.** A lost write of a transactional key was adopted with any replicated transaction of its slot, to keep that transaction whole.
- **Fix.** If a lost write of such a site would be adopted, none of the slot's transactions is. They become lost writes, as before the fix of bug 305, and are also listed as conflicts, which covers purged deletes.
- **Rejected by reasoning.** Withholding only lost tombstones would split the replicated transactions whose keys they replace.
- **Test.** All three cases of `RestoreBesideGapTest.adoptsNoLostWriteWithAReplicatedTransaction` were seen failing. Two tests of bug 305 expected the adoption of a lost write. One has lost that write, which the new test has; the other now checks that the slot is listed. It and the new test mark the replicated transaction that is not adopted as an expected failure of bug 305.
- **Cost.** The replicated transactions of such a slot need `lost-writes apply`, and appear in two lists. If the former source has purged tombstones since the backup, that holds for all changes of the slot.
