# Bug 223: an earlier release could start on an upgraded directory

- **Found by** two independent models that tested upgrades.
- **Symptom.** 0.2.0 joined elections on an upgraded directory before it halted. By the code, 0.1.0 opens a partly migrated store as empty.
- **Cause.** The identity's version, which excludes earlier releases, was 0.2.0's and was written after the migration.
- **Fix.** Each store format raises it, before the migration's first change.
- **Test.** `Format2MigrationTest.resumesAfterACrashAtEachStep`
- **Cost.** After a migration has changed anything, the old release cannot open the directory either.
