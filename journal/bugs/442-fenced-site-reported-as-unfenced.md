# Bug 442: reports listed a fenced, removed site as unfenced

- **Found by** an independent model that tested the fix of [bug 228](228-restore-forgets-removed-source.md), which caused it.
- **Symptom.** A sink missed two switchovers, and the first source was fenced and removed. Once the sink had returned, all reports listed that site in `unfenced_removed_sites`.
- **Cause.** A sink that skips an epoch treats every site as unfenced. Its `Hello` names them, and the source recorded each one that was neither its sink nor its predecessor.
- **Fix.** The source also ignores a site that confirmed the current epoch before its removal. The stored record of the removed sink proves that.
- **Tests.** `RemovedSiteReportTest`: `omitsAFencedSiteAfterASinkHasMissedTwoSwitchovers` failed before. `listsASiteThatWasRemovedBeforeItAnsweredTheSecondSwitchover` checks that a site without that proof stays listed.
- **Open.** The entry still appears if the epoch changes between the removal and the mark that clears the sink's own entry, which follows its return within seconds.
  It overstates the loss and hides none. `omitsAFencedSiteThatThePredecessorHasRemoved` is the expected failure. A fix needs a format change, so that the proof reaches later sources.

| Option | Verdict, by reading the code |
|---|---|
| Only a restored source takes names from a `Hello` | Rejected. If it hands over before the sink returns, its successor omits a window. |
| A sink omits the sites that it only suspects | Rejected. It does not store the difference, and may be the only site that knows of an unfenced source. |
