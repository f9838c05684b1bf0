# Bug 48: `import` missed keys after its origin restarted

- **Found by** an independent model that tested import.
- **Symptom.** The target lacked 9,066 of 40,000 keys, with exit code 0.
- **Cause.** The client reconnected silently, and the scan continued with the cursor of a process that had another hash seed.
- **Fix.** `RedisReader` compares `run_id` after every page, and fails if it changed. It does not rescan by itself, because a restarted server may have lost keys, and only the operator can tell.
- **Test.** `ImportTest.restartOrEvictionAtTheOriginFailsTheImport`
- **Cost.** One `INFO` per page. A server that reports no `run_id` gives a warning and exit code 1.
