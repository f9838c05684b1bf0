# Bug 114: `RESTORE` refused the node's own `DUMP`

- **Found by** an independent model that tested clients.
- **Symptom.** Sets and hashes of 900,000 members, and a string of 16 MiB, were refused.
- **Cause.** The loader held members in a tree, at 80 bytes each against the limit of set operations. The parser applied the value limit to the payload with its framing.
- **Fix.** The loader keeps the entries packed and sorts their offsets. The payload may have 16.5 MiB.
- **Test.** `LargeRestoreTest`
