# Bug 223: an earlier release could start on an upgraded directory

- **Found by** two independent models that tested upgrades.
- **Symptom.** 0.2.0 joined elections on an upgraded directory before it halted. By the code, 0.1.0 opens a partly migrated store as empty.
- **Cause.** The identity's version, which excludes earlier releases, was 0.2.0's and was written after the migration.
- **Fix.** It is 3, and is written first.
- **Test.** `NodeTest.excludesEarlierReleasesBeforeItOpensTheStore`
- **Cost.** After a failed migration, the old release cannot open the directory either.
