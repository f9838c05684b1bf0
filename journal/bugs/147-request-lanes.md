# Bug 147: slow requests delayed all large ones

- **Found by** an independent model that tested the fixes of bugs 92 and 99.
- **Symptom.** Beside eight long `ZINTERCARD`s, a `GET` of 1.1 MB or 6 MB took 24 s, and an `APPEND` to 6 MB took 20 s. A slow script delayed every large write.
- **Cause.** Large and slow reads shared four permits, which they kept while they waited for memory. Large and slow writes shared one.
- **Fix.** `RequestLane` separates three kinds: large but short, slow but small, and unlimited. Each has its own permits, and a request that exceeds its lane's limit is abandoned instead of waiting there. A partition runs one write per lane. Those commands now take under 0.1 s.
- **Test.** `LargeOperationTest.largeReadDoesNotWaitForSlowReads`, `largeWriteDoesNotWaitForASlowWriteOfAnotherSlot`, `writesOfAllLanesCompleteInTheOrderOfTheirSlot`
- **Cost.** One more request of up to 20 MiB can hold memory. A slow request that passes 4 MiB starts over. Requests that are both slow and large still wait for each other.
