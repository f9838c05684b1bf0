# Bug 312: a new source understated the lag of a seeded sink

- **Found by** the extended simulation, seed 400002905 at 6bc5d19.
- **Symptom.** With four sites, one sink is empty during a promotion, and another is wiped and seeded from an older backup. Even after its `Hello`, the new source reported the seeded sink's time from before the wipe.
- **Cause.** A new source inherits a time and a sequence number for all sinks, and withdraws the time if a sink is below that number. The empty sink had lowered the number to 0, but not the time.
- **Fix.** A new source inherits progress only if that of every site is known.
- **Test.** `SinkMembershipTest.newSourceReportsTheLagOfASeededSinkWhileAnotherIsEmpty`: "08:49:02.541Z to be strictly before 08:48:59.943Z". The seed passes with this change alone.
- **Cost.** After a promotion while a sink is empty, the lag of the other sinks is unknown until they have confirmed a mark.
