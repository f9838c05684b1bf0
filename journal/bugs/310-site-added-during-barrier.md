# Bug 310: a window omitted a promoted site that was added during a takeover

- **Found by** the extended simulation, seed 200000400 at 6d94ca6.
- **Symptom.** A removed sink is promoted and takes writes. Another site is promoted, and `sink add` brings the first back while writes still wait for adoption. The final window started after its lost writes.
- **Cause.** A site that is added in that period counts as unreached. Its unknown epoch then widened the window only to the last agreement of all sites, which had not included it.
- **Fix.** An added site with an unknown epoch widens the window in the same way during and after that period.
- **Test.** `SinkMembershipTest.windowCoversAPromotedSiteThatIsAddedDuringTheAdoptionBarrier`: "site-b lacks write#0 ... acknowledged at 9.301 s; its window is from 16.464 s to 32.730 s".
- **Cost.** The window of a restore starts in 1970 if the restore learns late of a sink with an epoch that its history lacks. `complete_through` then does too.

## Seeds that were faults of checkers

- 1207 and 22399 at 32d7739, `LagNeverUnderstated`: an emptied sink's `Reset` and `Hello` arrived together. The `Reset` ended the session, so the source never read the `Hello`, which the checker counted as a contact. It now ignores packets behind a `Reset`.
- 400000204 at bf52d61, `LossWithinReportedWindow`: the write was in a rival's backup, and had been lost six epochs earlier. 176bc33 corrected the checker.

Each seed passes on its own commit with only the checker changed.
