# Bug 521: `import` copied only part of a half-migrated slot

- **Cause.** The importing node lists the moved keys but redirects their reads. The advice to repeat the import could not help.
- **Fix.** The import fails before its first write, names the slot, and says to finish the migration. It checks again at its end.
- **Rejected.** Reading with `ASKING`. A key can still move from the node that is scanned later to the one that was scanned earlier.
- **Test.** `ImportTest.importsAllPrimariesOfACluster`
