# `promote --dry-run` was narrower than the promotion

- **Found by** an independent model that tested under load.
- **Symptom.** With the third site cut off, the promotion started its window up to 166 ms before the forecast.
- **Cause.** Each mark dated the last agreement of all sites anew, earlier by the round trip of that mark.
- **Fix.** Within a stream, the source keeps the best bound until it withdraws the agreement. A new stream can still move the start by a round trip.
- **Test.** `LossWindowTest.dryRunIsNotNarrowerThanThePromotionAfterALatencyIncrease`
- **Cost.** None.
