# Bug 723: a former source with a full disk never rejoined

- **Found by** an independent model that tested the fix of [bug 625](625-full-sink.md).
- **Symptom.** With 900 MB free, it answered `LOADING` and could neither list nor apply its lost writes, once the new source was one byte larger.
- **Cause.** A sink stopped growing at `storage.min_free_bytes`, which is exactly where a full source has stopped.
- **Fix.** A sink stops at half of that reserve, and at a sixteenth while it rejoins or lists lost writes. No limit at all would let it fill its disk, because `apply` also needs a running stream, possibly weeks later.
- **Test.** `LowDiskSpaceTest.fullFormerSourceRejoinsAndAppliesItsLostWrites`
- **Cost.** A full sink has half as much space for its compactions. A former source whose successor has outgrown its whole reserve needs more space before it rejoins.
- **What remains.** Below that sixteenth, it rejoins only a source that is no larger. A limit of its size plus a share of its free space was considered, but each new session would take another share, down to a disk on which its log blocks.
  The expected failure is `LowDiskSpaceTest.formerSourceWithAlmostNoSpaceRejoins`.
