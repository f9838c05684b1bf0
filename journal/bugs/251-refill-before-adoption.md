# Bug 251: an emptied sink was refilled with values that an adoption was about to replace

- **Found by** the simulation, once `MonotonicSinkReads` no longer excused every refill in another epoch.
- **Symptom.** A site that had lost its disks returned no value for a key that it had shown, although a reachable sink still held it.
- **Cause.** A promoted source held its own writes back until it had adopted from all sinks, but streamed to each sink at once. An intact sink offers what it has shown; an emptied one cannot.
- **Fix.** The stream to a sink that has lost its state since all sites last agreed starts when the source accepts writes.
- **Test.** `InjectedBugTest.catchesARefillBeforeTheAdoption`
- **Cost.** Such a refill starts later by the promotion's wait for offers.
