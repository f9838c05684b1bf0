# Bug 211: a repeated restore failed while the site still adopted

- **Found by** an independent model that tested the runbooks.
- **Symptom.** `restore --as source`, interrupted during adoption and repeated, exited with "has already been restored" while the site answered `LOADING`.
- **Cause.** `DataOperations` regarded a restore as finished once all partitions had loaded.
- **Fix.** While a partition adopts, the repetition gets a plan without partitions, so the command goes on to its wait.
- **Test.** `AdoptionHorizonTest.restoreIsRepeatableUntilTheSourceHasAdopted`
- **Cost.** None.
