# Bug 139: a repeated `LTRIM` silently removed jobs

- **Found by** an independent model that tested the fix of bug 64.
- **Symptom.** One poll of an empty queue at a promoted site deleted the 50 jobs that the other sink had.
- **Cause.** Adoption repeated a removal by position without the read of its transaction, and listed nothing.
- **Fix.** Removals by position or range are not repeated: the sink's value wins and the source's is listed. If any other repeated command changes the sink's value, that value is listed.
- **Test.** `UnchangedWriteTest.listsARemovalByPositionInsteadOfRepeatingIt`
- **Cost.** More conflicts.
