# Bug 304: an unchanged write of any key made the source refuse a sink that was added again

- **Found by** `Convergence` in seed 400001185 at 6bc5d19.
- **Symptom.** A promoted site removed a sink that was ahead of it, and added it again. The keys that only that sink had were listed instead of adopted, and it was refused, although nothing had been deleted.
- **Cause.** The horizon of [bug 70](bug-070-readded-sink-revives-key.md) applied after any write that left no version, even one of an existing key or after the addition.
- **Fix.** It does not apply to a sink that was awaited at its removal, whose own horizon covers the writes of absent keys.
- **Test.** `ReaddedSinkOfferTest` failed with `["(absent)"]` instead of `["1"]`.
- **Limit.** An unchanged write of any absent key still refuses such a sink. `ReaddedSinkAbsentKeyTest` has expected failures for `SREM` and `DEL`, with `["(absent)"]`.
