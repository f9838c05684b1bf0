# Bug 723: a former source with a full disk never rejoined

- **Found by** an independent model that tested the fix of [bug 625](625-full-sink.md).
- **Symptom.** With 900 MB free, it answered `LOADING` and could neither list nor apply its lost writes, once the new source was one byte larger.
- **Cause.** A sink stopped growing at `storage.min_free_bytes`, which is exactly where a full source has stopped.
- **Fix.** A sink stops at half of that reserve. Exempting a rejoin instead would not have been bounded, because `apply` also needs a running stream, possibly weeks later.
- **Test.** `LowDiskSpaceTest.fullFormerSourceRejoinsAndAppliesItsLostWrites`
- **Cost.** A full sink has half as much space for its compactions. A former source whose successor has outgrown that half too needs more space before it rejoins.
