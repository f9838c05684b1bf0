# Bug 376: a rival's adopted `EXPIRE` takes the newest sink back

- **Found by** an independent model that tested the fix of bug 323.
- **Symptom.** With four sites and two unordered promotions, the winner adopts the loser's transaction of `INCR` and `EXPIRE` before the newest sink returns. That sink goes back to the older value, and revives deleted keys. They are listed as conflicts.
- **Cause, from the code.** `AdoptionRule.resolveOrigin` keeps the rival's high origin if the value equals the local one, and no row records the value's origin for later offers.
- **Open.** No fix was tried. The expected failure is `RivalExpiryTest.rivalsExpiryTakesNoSinkBack`.
