# Bug 49: `import` made its origin evict keys

- **Found by** an independent model that tested import.
- **Symptom.** An origin at 94% of `maxmemory` evicted 672 of 12,000 keys, and the import exited with 0.
- **Cause.** Up to 8 MiB of pipelined replies count toward `maxmemory`.
- **Fix.** At an origin that can evict, a page and a batch use a quarter of the free memory, and a value above half of it is skipped and named. A change of `evicted_keys`, whatever caused it, is a warning with exit code 1.
- **Test.** `ImportTest.nearlyFullOriginEvictsNoKey` and `restartOrEvictionAtTheOriginFailsTheImport`
- **Cost.** At a full origin a page has 16 keys instead of 2,000. The time was not measured.
