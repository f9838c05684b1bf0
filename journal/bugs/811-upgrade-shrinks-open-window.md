# Bug 811: an upgrade shrank an open loss window

- **Found by** an independent model that tested upgrades, with each of the releases 0.1.0 to 0.3.0.
- **Symptom.** A sink was promoted, and upgraded before the former source returned. Its window of 10 s then ended before every lost write, for good if that source was lost.
- **Cause.** An open window ends at the start of the promotion's epoch. Those releases did not store that time, so the window ended at its own start.
- **Fix.** Without that time, an open window ends at the time of the report. This also corrects sites that 0.4.0 has migrated.
- **Rejected.** Taking the old end of the window as the epoch's start. The return of another former source had moved that end, and a start that is too late would make a later window omit writes.
- **Test.** The first test of `EarlierStateTest` checks the end for all three releases, and failed before.
- **Cost.** Such a provisional `end` advances until the former source is fenced.
