# Bug 36: a restore after an adoption refused its sink

- **Found by** an independent model that tested backup and restore.
- **Symptom.** 2,512 of 3,000 unrelated keys were rolled back.
- **Cause.** An adopted record's origin lies outside every later history, and `AdoptionRule.decideAbsence` looked only for the origin.
- **Fix.** A sink has had a change if its history has the change's version or its origin.
- **Test.** `AdoptionHorizonTest.restoredSourceAdoptsThePurgedDeleteOfAnAdoptedKey`
- **Cost.** None.
