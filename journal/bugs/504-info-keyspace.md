# Bug 504: redis_exporter reported 0 keys

- **Cause.** `INFO keyspace` lacked `expires` and `avg_ttl`, and the exporter ignores such a line.
- **Options.** Constant zeros would be wrong. An exact count needs a field in the store's format. A sample needs neither, and is exact for a small keyspace.
- **Fix.** `INFO` reads the metadata of about 4,096 keys of the partitions that the node leads. After 250 ms it uses the previous sample, so it answers during a stall.
- **Tests.** `NodeCommandsTest.reportsExpiringKeysInTheFieldsOfValkey` and `answersInfoWhilePartitionsAreStalled`
