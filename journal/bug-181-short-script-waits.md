# Bug 181: a short read-only script waited for slow reads

- **Found by** an independent model that tested the fix of bug 147.
- **Symptom.** Beside four slow `ZINTERCARD`s, an `EVAL_RO` of 50 ms took 6 s.
- **Cause.** After 10 ms it joined the queue of slow reads.
- **Fix.** A read-only script with little data stays on the read pool again.
- **Test.** `RequestLaneTest`
- **Cost.** Many slow read-only scripts delay reads that miss the cache, as before bug 147.
