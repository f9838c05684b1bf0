# Bug 493: one read of a million keys caused elections

- **Found by** an independent model that tested clients and connectors.
- **Symptom.** One `EXISTS` of 1,000,000 absent keys occupied the event loop, which also runs consensus below 8 cores, for 0.5 to 1.4 s. Followers campaign after 0.8 s.
- **Cause.** Mostly the hash set that removed duplicate keys. Thread CPU time of each step alone, in four runs in one JVM on a busy host:

  | Step | Milliseconds |
  |---|---|
  | Creating the keys | 103, 46, 69, 64 |
  | Computing their common slot | 134, 17, 12, 13 |
  | `Stream.distinct` | 525, 315, 480, 600 |
  | Instead: a prototype of the filter below | 96, 234, 107, 79 |
  | Instead: sorting the hashes, which only detects duplicates | 102, 70, 69, 38 |

- **First fix.** `RequestBatch.selectDistinctKeys` first marks each key's hash in a bit set. Only keys that share a bit, about 6%, enter a hash set.
  In one run each on three real nodes, 2 of 8 reads caused elections before the change, and 0 of 8 after it. The work was still one task, linear in the keys.
- **Second fix.** The keys and the slot of a request of 1 MiB or more are computed on another thread, while its connection parses nothing.
  A request above the key limit of a write keeps its duplicates, since it runs on the read pool anyway.
- **Limits.** A blocking pop or a subscription registers each key on the event loop, which took 1.8 s and 0.4 s for a million. Both now take at most 20,000.
- **Tests.** `ManyKeysTest`; `RequestBatchTest.distinctKeysNeedNoHashSetEntryPerKey` measured 57 allocated bytes per key without the filter, and permits 24.
- **Cost.** Two more passes over a batch's keys.
