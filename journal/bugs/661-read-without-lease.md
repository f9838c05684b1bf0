# Bug 661: a source without a lease refused reads that met an expired key

- **Found by** an independent model that tested failover.
- **Symptom.** `GET` of an expired key got `CLUSTERDOWN`, and so did a live key in the same `MGET` or pipeline.
- **Cause.** Such a read is repeated as a write that deletes the key, and a write needs the lease.
- **Fix.** Without a lease, the read's result stands, as at a sink: it shows the key with a `TTL` of 0.
- **Rejected.** Answering that the key is absent. A successor may have extended it, and it would reappear when this site rejoins.
- **Test.** `ReadWithoutLeaseTest`
- **Cost.** A read that meets an expired key takes one more task on its partition's scheduler. Not measured.
