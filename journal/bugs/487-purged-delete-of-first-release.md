# Bug 487: bug 254 remains for lost writes that 0.1.0 saved (a stated limit)

- **Found by** an independent model that tested upgrades.
- **Symptom.** A cut-off source of 0.1.0 deleted pairs of keys beyond the tombstone bound, and created one key of each again. After its rejoin and the upgrade, `apply` left 600 of 600 pairs in a state that no site had shown.
- **Cause.** That release did not record that it had purged lost deletes, and each later purge overwrites the horizon that could show it.
- **Not fixed.** Treating all its lists as incomplete would refuse all its lost writes, since each may belong to a transaction. That is worse, as in [bug 362](362-apply-after-upgrade.md).
- **Test.** None: the reproduction needs a build of 0.1.0.
- **Now** a plain `apply` keeps such writes listed, as in bug 362. With `--epoch` or `--key` it is a stated limit.
