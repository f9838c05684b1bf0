# Bug 59: `WAIT` counted a sink that lacked a `FLUSHALL`

- **Found by** an independent model that tested clients.
- **Symptom.** With the sink cut off, `FLUSHALL` and `WAIT 1` returned 1 at once.
- **Cause.** The flush recorded no position for its connection.
- **Fix.** Each page of deletes returns its position. A partition's last page is a write even without keys, because a sink may lack earlier deletes.
- **Test.** `ForwardingTest.waitCoversAFlushEvenIfItDeletesNothing`
- **Cost.** A flush commits one entry in each empty partition.
