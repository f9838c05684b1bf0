# Bug 109: tombstones grew past their bound

- **Found by** independent models that tested replication and ran sites under load.
- **Symptom.** With a bound of 4 MiB, deletes in one slot left 34 MB after 30 s. In a fullsync, a sink kept 2.5 MB against 64 KiB.
- **Cause.** A partition purged at most 128 tombstones per tick. A sink purged none above its complete position, which a gap holds back.
- **Fix.** A partition that exceeds its bound by a quarter purges the excess, up to 20,480 keys per entry; one permit per node bounds that heap. The bound also applies above a sink's complete position and during a publication. A rejoining source keeps those of its own epochs, which may be lost writes and were within the bound, and purges those of later epochs.
- **Test.** `TombstoneBoundTest`
- **Cost.** A sink that has purged above its complete position stages all further repairs of that gap. After a promotion it then offers a key list, as it does when the source has purged.
