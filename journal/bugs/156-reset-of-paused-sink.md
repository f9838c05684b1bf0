# Bug 156: an unforced reset of a paused sink discarded unadopted writes

- **Found by** an independent model that tested takeover.
- **Symptom.** After a promotion and `sink pause`, `sink reset` without `--force` overwrote the only copy of 100 writes.
- **Cause.** The guard counted a pending adoption only for a reachable sink, and a paused one counts as unreachable.
- **Fix.** An adoption is pending until it has finished or the sink is refused. That includes a sink that was added and then paused.
- **Test.** `PausedSinkDataTest.unforcedResetIsRefusedBeforeTheAdoption`
- **Cost.** Such a reset needs `sink resume` first, or `--force`.
