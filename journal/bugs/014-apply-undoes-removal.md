# Bug 14: `apply` undid a removal after another change of source, or at a rival

- **Found by** reasoning about the manual; an independent model reproduced it, and found the case of the rival.
- **Symptom.** `apply` without `--overwrite` added a member that a later `SREM` had removed.
- **Cause.** `MissedRemovals` exists only at the source that took over, but was trusted for every key that exists.
- **Fix.** A key is unchanged only if this source has recorded all writes since the lost one. Absent keys already had that condition.
- **Test.** `LostWriteOrderTest.keepsARemovalThatAnEarlierSourceAcknowledged`, `keepsARemovalThatWasAcknowledgedBesideARival`
- **Cost.** In those two cases every lost write needs `--overwrite`.
