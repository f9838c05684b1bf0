# Bug 667, in part: a wrong time remaining after a second cut

- **Found by** an independent model that tested the dashboard.
- **Symptom.** After a cut during a fullsync, the estimate stayed at 9 to 11 s with 44 s left, and was missing for the last 28 s.
- **Cause.** Progress was the share of the key space. The part that an earlier session had sent passed far faster than the rest.
  Each repaired partition also added its pending writes to the replay's backlog, which then did not shrink, and so had no estimate.
- **Fix.** `RepairProgress` weighs each slot group by the changes that it lacks, and outlives the session. During a fullsync, a replay without an estimate no longer hides that of the fullsync.
- **Test.** `CatchUpProgressTest.remainingTimeFollowsTheTransferAfterASecondCut`, in simulated time, and `LagForecasterTest`. The dashboard's scenario was not repeated on real processes.
- **Cost.** A new leader does not know what its predecessor sent beyond the closed gaps, so its estimate is too low until it has passed that part.
