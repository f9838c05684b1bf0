# Bug 40: `EXPIRE` at a promoted site took the other sink back

- **Found by** an independent model that tested takeover.
- **Symptom.** The sink went from `v2` to `v1`, and deleted keys returned, although no client had written `v1` again.
- **Cause.** `EXPIRE` stored the stale value under a new origin, which won in adoption.
- **Fix.** A promoted site waits for reachable sinks (bug 39). For a sink that returns later, the source keeps the write in `ReplayableWrites`, and adoption takes the sink's value or delete with the new expiry time. For a later source, [the evidence is replicated](adoption-evidence.md).
- **Test.** `UnchangedWriteTest.adoptionKeepsBothTheSinksValueAndTheNewerWrite`
- **Cost.** While an offer is awaited, one row read for each such write, and one row for each such key.
