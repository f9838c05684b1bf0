# Bug 300: a former source's lost `FLUSHALL` emptied a restored source

- **Found by** a test of a lead from reading the code.
- **Symptom.** A cut-off source flushed, and began to rejoin its successor, which was then restored. Every key of the backup was deleted.
- **Cause.** The flush itself was not offered, but its tombstones had exceeded their bound, so the site offered a list of its keys, which was empty.
- **Fix.** A former source offers no key list if the source lacks its flush, and it has purged tombstones of lost writes. The first version did so after any flush of its own, which revived keys in the simulation.
- **Test.** `RestoreBesideGapTest.adoptsNoLostFlushOfARejoiningSite` failed with `["(absent)", "(absent)"]`.
- **Cost.** Earlier deletes that only such a site knew, and whose tombstones it has purged, are not adopted.
