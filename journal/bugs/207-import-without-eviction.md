# Bug 207: `import` failed at a nearly full origin with `noeviction`

- **Found by** an independent model that tested import.
- **Symptom.** From a Redis 6.2 at 90% of `maxmemory`, the import copied no key and ended with `OOM`.
- **Cause.** Batches shrank only at an origin that can evict. Their replies passed `maxmemory`, above which Redis queues no command of a transaction.
- **Fix.** Batches follow the free memory under every policy. Only an origin that can evict has values skipped.
- **Test.** `ImportTest.nearlyFullOriginWithoutEvictionStaysWithinItsMemory`
- **Cost.** More round trips at such an origin.
