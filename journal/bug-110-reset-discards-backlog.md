# Bug 110: a reset of one sink discarded another's backlog

- **Found by** an independent model that tested replication.
- **Symptom.** With `catch_up = "replay"`, site-c was cut off during `sink reset site-b`. It then showed later writes without the first.
- **Cause.** A reset raises the source's epoch, and a new epoch starts with an empty queue.
- **Fix.** A sink that follows the source needs no new epoch, so its reset is a fullsync. Any other reset is refused while another sink has a backlog to replay. `--force` skips both rules.
- **Not fixed.** The queue does not span epochs. A forced reset loses the order of another sink's backlog, and any reset that raises the epoch loses that of the writes then in flight.
- **Test.** `SinkResetTest`
- **Cost.** With `catch_up = "replay"` and continuous writes, the reset of a refused sink may need `--force`.
- **Expected failure.** `SinkResetTest.forcedResetKeepsTheBacklog`
