# A full disk refused writes that free space

- **Found by** an independent model that tested one site.
- **Symptom.** Below `storage.min_free_bytes`, `HDEL`, `LPOP` and `LTRIM` failed, and so did a `DEL` that was pipelined with a `SET` of its slot.
- **Cause.** Every stored record counted as growth, and a batch of pipelined commands is refused as a whole.
- **Fix.** A smaller record is accepted if it has at most 64 KiB, or frees as much as it writes. The commands of a refused batch run again one by one, for up to 2 s.
- **Rejected.** Accepting every smaller record: each `LPOP` rewrites its list, so a large one would use up the reserve, after which deletes stop too.
- **Test.** `LowDiskSpaceTest`, `PipeliningTest.runsADeleteThatSharedABatchWithAWriteToAFullDisk`
- **Cost.** Refused pipelined writes are evaluated twice.
