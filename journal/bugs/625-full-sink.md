# Bug 625: a sink filled its reserve, and then applied no delete

- **Found by** an independent model that tested replication.
- **Symptom.** A sink with a smaller disk than its source reached 0 free bytes. It kept its keys after the source had deleted all of them.
- **Cause.** A sink ignored `storage.min_free_bytes`. Stopping there would not have sufficed: the deletes follow the growth in the queue.
- **Fix.** A sink below half of its reserve ([bug 723](723-full-former-source.md)) ends its session, and names the size of its records in the next `Hello`. The source starts only while its partition is no larger, skips the backlog,
  and ends the session if it grows beyond that. Fullsync then sends only the final states.
- **Rejected.** Applying only the deletes: the sink would serve a state that no source had. Letting only repairs use the rest of the reserve: groups that grow would use it up for good.
- **Test.** `LowDiskSpaceTest.fullSinkDoesNotGrowButAppliesLaterDeletes`
- **Cost.** Such a sink lags as soon as the source grows, so synchronous writes then need another sink. The field needs `cluster_version` 2.
