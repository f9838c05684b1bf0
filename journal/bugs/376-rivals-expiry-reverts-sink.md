# Bug 376: a rival's adopted `EXPIRE` took the newest sink back

- **Found by** an independent model that tested the fix of bug 323.
- **Symptom.** With four sites and two unordered promotions, the winner adopted the loser's transaction of `INCR` and `EXPIRE` before the newest sink returned. That sink went back to the older value, and revived deleted keys. They were listed as conflicts.
- **Cause.** The record kept the rival's high origin, and no row named the origin of its value for later offers.
- **Fix.** The offer carries the row of such a lost write, instead of only that origin. The source stores and streams the row if it adopts the write, so the expiry is repeated, with its condition, on a newer value.
  The value's origin is also compared again when the slot is written, because another sink's adoption can precede that. No test covers that order.
- **Rejected, by reasoning.** Adopting the record with its value's origin drops the expiry from the transaction. A row that is derived from the record loses `NX` and `XX`, and so can expire a key wrongly.
- **Test.** `RivalExpiryTest.rivalsExpiryTakesNoSinkBack`, whose first case failed with `v1`, and `rivalsExpiryTakesNoSinkBackAtALaterSource`.
- **Cost.** One row for each such adopted write. `Offer` has another list, and the offer table has format version 2.
