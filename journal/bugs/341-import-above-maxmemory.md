# Bug 341: `import` failed at a Redis 6.2 above `maxmemory`

- **Found by** an independent model that tested import.
- **Symptom.** Under `noeviction`, the import copied 0 of 4,000 keys and ended with `OOM`.
- **Cause.** Redis 6.2.6 then queues no command of a transaction, not even a read. Valkey 9.1 does.
- **Fix.** After `OOM`, the value is read between two reads of its expiry time. If they disagree, the key is skipped and named. The same origin now yields all 4,000 keys.
- **Test.** `ImportTest.importsFromAnOriginThatRefusesTransactions` failed with `OOM command not allowed when used memory > 'maxmemory'`.
- **Cost.** A second round trip for each batch at such an origin.
