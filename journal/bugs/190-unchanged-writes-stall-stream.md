# Bug 190: writes that changed no byte stalled the stream

- **Found by** an independent model that tested [the replication of adoption evidence](../decisions/adoption-evidence.md) on real processes.
- **Symptom.** While an offer was awaited, 1,500 unchanged `HSET`s per second raised the lag to 26 s at 10 Mbit/s.
- **Cause.** Each resent its key's whole row, up to 4 KiB, and the stream waited for all rows.
- **Fix.** The queue row of a write carries only that command and its row's versions. A sink without a gap gets no other row, of purges either.
- **Test.** `AdoptionEvidenceTest.unchangedWriteCostsTheLinkOnlyItsOwnCommand`, `sinkGetsTheRowsOfItsGap`.
  The first fails if each write queues its whole row, with attachments above 256 bytes. The second times out if a gap's rows are not sent.
- **Cost.** The key and about 75 bytes beside each command, before compression. They count toward `replication.queue_max_bytes`.
