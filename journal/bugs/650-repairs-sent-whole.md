# Bug 650: fullsync sent whole values after a second cut, or beside a paused sink

- **Found by** an independent model that tested replication.
- **Symptom.** An edit of 8 bytes in a value of 4,000 cost 4,007 link bytes beside a paused sink, instead of 13. After a cut during a catch-up, it cost 2,460 on average.
- **Cause.** The source predicted that its retained snapshot held the sink's records, and asked for no signatures. It also predicted that for a snapshot far older than the sink's state, and every wrong prediction cost the whole record.
  The same happened if the snapshot was discarded after the listing, if a cached base belonged to the other sink, or if a base tag matched by chance.
- **Fix.** A key that lacks its base is requested again without the failed prediction. A snapshot far behind the sink predicts nothing. [The decision](../decisions/repair-bases.md#wrong-predictions) has the options.
- **Test.** `RepairBaseTest`. The two scripts now cost 13 and 127 bytes per key; the second includes edits of 300 bytes that the first catch-up had not sent.
- **Cost.** A repeated key costs its name and a second read, and delays its range's hash by a round trip. Without a snapshot or a common base, a delta is only as exact as the block signatures.
