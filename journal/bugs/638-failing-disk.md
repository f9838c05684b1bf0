# Bug 638: read errors blocked a partition or a refill, and other disk errors halted a node at once

Found by an independent model that tested disk faults in one site. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After 10 s of read errors on all nodes, a partition stayed down. | See [bug 602](602-read-errors-discard-stores.md). | The same | `UnreadableStoreTest` |
| A leader with an unreadable `MANIFEST` failed 300 exports, and refilled no follower. | Only RocksDB's own read errors counted as damage. | `EIO` from the copy of a manifest does too. | `RocksEngineTest.unreadableManifestIsDamage` |
| One failed deletion of a log archive halted the node. | Nothing caught the exception. | The deletion is repeated every 10 s. | `LogRetentionTest.failedDeletionOfAnArchiveFileIsRepeated` |
| `EROFS` halted the node after 1 s instead of 30. | Only `EIO` was repeated. | Both are device errors. | `FileDiskTest.readOnlyFileSystemCountsAsADeviceError` |
