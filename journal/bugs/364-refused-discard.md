# Bug 364: a refused `lost-writes discard` deleted lost writes

- **Found by** an independent model that tested the runbooks.
- **Symptom.** While one partition of a former source was rejoining, `list` and `discard` both failed, but the other partitions' lost writes were gone. `apply` acted in the same way.
- **Cause.** Each partition decided alone.
- **Fix.** Both commands first ask every partition, as `create` and `restore` do. If a partition fails after that, the error counts those that have acted.
- **Test.** `LateRequestTest.commandThatOnePartitionRefusesRemovesNoLostWrite`; both cases listed `[1]` instead of `[0, 1]`.
- **Cost.** One more round trip inside the site.
