# Bug 123: a forwarding sink refuses `SUNIONSTORE` of 20,000 keys into one

- **Found by** an independent model that tested clients.
- **Cause, from reading.** `NodeForwarder.forwardBatch` counts keys that are only read toward the limit of written keys.
- **Fix.** None yet.
- **Test.** `known-issues/clients/forwarded_write_counts_read_keys.py`, an expected failure.
