# Bug 80: plain inserts exhausted a sink's heap

- **Found by** an independent model that tested replication.
- **Symptom.** With default settings, a sink ended with `OutOfMemoryError` after 2.9 million inserts.
- **Cause.** Each session kept the keys of its last 131,072 versions, up to 24 MiB. A node has a session for each partition that it leads.
- **Fix.** The sink states its partition's share of a node-wide pool in `Hello`, and both ends derive the window of key references from it.
- **Test.** `ReplicationMemoryTest.sinkBoundsTheKeysOfRecentVersions`
- **Cost.** A change whose previous version is outside the smaller window carries its whole key.
