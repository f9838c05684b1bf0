# Bug 110: a reset of one sink discarded another's backlog

- **Found by** an independent model that tested replication.
- **Symptom.** With `catch_up = "replay"`, site-c was cut off during `sink reset site-b`. It then showed later writes without the first.
- **Cause.** A reset raises the source's epoch, and a new epoch started with an empty queue.
- **First fix.** A sink that follows the source needs no new epoch, so its reset is a fullsync. Other resets were refused during a backlog, and `--force` still lost the order.
- **Fix.** With `catch_up = "replay"`, a source that raises its epoch keeps its queue. A sink without a gap resumes in the earlier epoch, and a `Skip` at the fork
  moves it to the next one without a gap. The refusal is gone.
- **Test.** `SinkResetTest`
- **Cost.** A sink gives no backup until it has replayed the earlier epoch.
