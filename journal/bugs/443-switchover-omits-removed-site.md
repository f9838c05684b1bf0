# Bug 443: `switchover` omitted the window of a removed site

- **Found by** an independent model that tested the fix of [bug 228](228-restore-forgets-removed-source.md).
- **Symptom.** `promote` and `status` printed the window of a removed, unfenced site, but `switchover` did not.
- **Cause.** Its report lacked `unfenced_removed_sites`.
- **Fix.** It has that field, with the entries of the previous source before its drain, and the command prints them.
- **Tests.** `RemovedSiteReportTest.listsASiteThatWasRemovedBeforeItAnsweredTheSecondSwitchover` and `PromotionFormatterTest.printsTheWindowOfARemovedSiteAfterASwitchover`. Neither compiles without the field.
