# Bug 150: `sink remove` dropped the writes that adoption repeats

- **Found by** an independent model that tested takeover.
- **Symptom.** After `sink add`, the sink returned to older values, and an `SREM` was undone unlisted.
- **Cause.** Without an awaited sink, the source deleted its tables.
- **Fix.** A sink that is removed before its offer stays in `EvidenceBounds.removedSinks`, at later sources too, until a site of that name is added.
  The replaced source does not, because its lost writes are not adopted.
- **Bound.** Once only removed sinks are awaited and the rows exceed `replication.tombstone_max_bytes` and 1 MiB, the recording ends and every site deletes them.
  No change of such a sink can be decided afterwards, so all are listed, and the sink keeps its data until `sink reset`.
  Without that minimum, simulation seed 200000185 needed a reset. The simulation does not reach the bound now.
- **Test.** `AdoptionEvidenceTest.keepsTheEvidenceForARemovedSink`, `stopsRecordingForARemovedSinkAtTheBound`
- **Cost.** Below that bound, each expiry command, write that changes nothing and purge keeps reading one row. A key that
  was not rewritten in the current epoch also gets one.
