# An added node assumed that its replicas had other copies

- **Found by** an independent model that read the code; a unit test reproduced it, and no run of real processes was made.
- **Symptom.** In a site with factor 1, a node whose file lists several nodes and no factor migrated a damaged partition as empty, and deleted the only copy.
- **Cause.** The store took the factor from the configuration, whose default depends on the number of nodes.
- **Fix.** The stored metadata is opened, or copied from the old database, before any other partition, and supplies the factor. Without stored metadata, the configured factor still applies.
- **Test.** `Format1MigrationTest.storedReplicationFactorOverridesTheConfiguredOne`
- **Cost.** A migration opens the old database twice.
