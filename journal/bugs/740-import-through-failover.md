# Bug 740: `import` completed a collection whose chunks the target had lost

- **Found by** an independent model that tested the operator's tools, as a lead from reading.
- **Symptom.** If the temporary key lost elements, as in a failover that the import outlives by forwarding, the rest was renamed and the exit code was 0. So it was if the failover lost whole keys.
- **Cause.** The import trusted each acknowledgement.
- **Fix.** The rename requires the origin's length, and otherwise the collection is copied again. The temporary key is unique, so an equal length means equal members.
  A list is deleted when a chunk lands at a wrong index, because a repeated chunk could otherwise restore the length with wrong elements. A change of the target's epoch is a warning with exit code 1.
- **Test.** `ChunkedImportTest.collectionWhoseChunksTheTargetLosesIsCopiedAgain` and `importThroughATakeoverOfTheTargetWarns`
- **Cost.** A switchover also gives the warning, although it loses nothing. A second import no longer removes the temporary key of an interrupted one, which expires after an hour.
