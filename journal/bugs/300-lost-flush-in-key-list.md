# Bug 300: a former source's lost `FLUSHALL` emptied a restored source

- **Found by** a test of a lead from reading the code.
- **Symptom.** A cut-off source flushed, and began to rejoin its successor, which was then restored. Every key of the backup was deleted.
- **Cause.** The flush itself was not offered, but its tombstones had exceeded their bound, so the site offered a list of its keys, which was empty.
- **Fix.** A former source offers no key list if a restored source lacks its flush, and it has purged tombstones of lost writes. Earlier versions did so after any flush of its own, and after promotions too, which revived keys in the simulation.
- **Test.** `RestoreBesideGapTest.adoptsNoLostFlushOfARejoiningSite` failed with `["(absent)", "(absent)"]`.
- **Cost.** Earlier deletes that only such a site knew, and whose tombstones it has purged, are not adopted.
