# Bug 181: a short read-only script waited for slow reads

- **Found by** an independent model that tested the fix of bug 147.
- **Symptom.** Beside four slow `ZINTERCARD`s, an `EVAL_RO` of 50 ms took 6 s.
- **Cause.** After 10 ms it joined the queue of slow reads.
- **Fix.** After 10 ms, a read-only script with little data moves to a lane of its own, which has a quarter of the read pool.
- **Failed attempt.** Leaving it on the read pool without a limit let slow scripts take every thread, so reads that missed the cache waited.
- **Test.** `LargeOperationTest.scriptBeyondItsTimeSliceDoesNotWaitForSlowReads` and `slowReadOnlyScriptsOccupyOnlyPartOfTheReadPool`
- **Cost.** Such a script starts over once, and waits for others of its lane.
