# Bug 270: `lost-writes list` was partial during a rejoin

- **Found by** an independent model that tested the runbooks, from the code.
- **Symptom.** A former source that had not finished its fullsync listed only some lost writes, or none, without an error.
- **Cause.** A lost write enters the table when fullsync overwrites it. `apply` and `discard` were refused until then, but `list` was not.
- **Fix.** `list` is refused from the fencing of the source until it has rejoined.
- **Test.** `LostWriteListTest.refusesAPartialListDuringARejoin`
- **Cost.** Earlier incidents cannot be listed meanwhile either.
