# Bug 369: a transaction of many expiries stalls other partitions

- **Found by** an independent model that tested the request path.
- **Symptom.** While an offer was awaited, one transaction ran `EXPIRE` on 20,000 keys, each with 3,200 bytes of recorded commands. A `SET` of another partition took up to 2.3 s.
- **Cause.** As in [bug 217](217-evidence-exceeds-log-entry.md), the log entry repeats each key's whole row, about 66 MB here. The partition's thread reads, encodes, applies and checkpoints those rows.
- **Attempt.** `Leader.findRow` makes a point read instead of a scan, and the entry's buffer is allocated once. The longest delays were then 1.5 and 1.7 s in two runs on a busy machine, and 0.7 s with recorded commands of 10 bytes.
- **Not fixed.** In a profile, the rest is spread over those four steps, and 38% is in the apply, which no lane can take over. The rows must commit with the transaction, so the entry cannot be split. A fix needs a row per command, which changes the storage format.
- **Test.** The expected failure in `EvidenceCostTest`.
- **Cost.** None.
