# Bugs 190 to 194: faults and limits of the replicated evidence

An independent model found these on real processes, when it tested [that change](adoption-evidence.md). The tests are in `AdoptionEvidenceTest`.

| Bug | Symptom and cause | State |
|---|---|---|
| 190 | While an offer was awaited, 1,500 unchanged `HSET`s per second raised the lag to 26 s at 10 Mbit/s. Each resends its key's whole row ahead of the stream. | Open. Letting the stream pass unsent rows would bring bugs 10 and 40 back at a failover. Sending only the added command was not tried. |
| 191 | A site took over with the row of an adoption but without its record, so the stale value won. | Fixed: the row keeps its first base. `rowOfALostAdoptionStillCoversTheStaleValue` |
| 192 | A backup holds no evidence, so bugs 40 and 64 recur at a source that is restored before the sink returns. | Open; no fix was tried. Expected failure: `restoredSourceKeepsTheEvidence` |
| 193 | `WAIT` counts a sink that lacks the row of a write that changed nothing, because that write takes no position. A failover and an adoption then undo it. | Open; no fix was tried. Expected failure in `UnchangedWriteTest`. |
| 194 | A switchover sent all rows back to the former source: 17.7 MB for 300,000 keys. | Fixed for that site: `switchoverReturnsNoRowToTheFormerSource`. Other sinks still get all rows in each epoch. |
