# Bug 40: `EXPIRE` at a promoted site took the other sink back

- **Found by** an independent model that tested takeover.
- **Symptom.** The sink went from `v2` to `v1`, and deleted keys returned, although no client had written `v1` again.
- **Cause.** `EXPIRE` stored the stale value under a new origin, which won in adoption.
- **Fix.** A promoted site waits for reachable sinks (bug 39). For a sink that returns later, the source keeps the write in `ReplayableWrites`, and adoption takes the sink's value or delete with the new expiry time. For a later source, [the evidence is replicated](../decisions/adoption-evidence.md).
- **Second case.** In simulation seeds 200000043, 200000151 and 200000253, the site with the newer value was promoted, and adopted the stale one from a sink.
  That sink now offers its rows before its records, and the source repeats the writes on its own value. Seed 200000151 also needed [bug 240](240-evidence-ends-before-repair.md), and 300000070 was [bug 241](241-row-covers-abandoned-branch.md).
  These causes come from the traces. The seeds pass now, but their schedules have changed.
  In seed 200000229, the promoted site had purged its newer delete. The offered row is now compared with the purged keys too. Without that, `OfferedExpiryTest` finds the deleted key at both sites. The case needs a promoted site that never had the value.
- **Test.** `UnchangedWriteTest.adoptionKeepsBothTheSinksValueAndTheNewerWrite`, `AdoptionEvidenceTest.promotedSiteAdoptsTheWritesThatOnlyASinkHas`
- **Cost.** While an offer is awaited, one row read for each such write, and one row for each such key. An adoption takes one more round trip for each 256 KiB of offered rows.
