# Bug 505: wrong answers on the dashboard

**"Fullsync: 100%" beside a lag of 24 s.** A sink whose stream has not started reports `fullsync`, because it does not
know yet whether it has a gap. Its progress came from the stored gaps, of which there were none. `StatusAggregator` now
counts such a partition as 0, so `fullsync_progress` is below 1 in every fullsync, in `status` and the metrics too.
The label said "is current", which is false for a partition that has no gap but replays a backlog. It says "has no gap".

**One key's result under another key.** The page disabled its button during a lookup, so Enter did nothing, and the
first result appeared below the second key. Now every submission starts a lookup, and only the last one is shown.
A site that holds a key but answers `LOADING` is marked "not served".

Both tests, `StatusAggregatorTest.countsNoProgressInAFullsyncWhoseGapIsUnknown` and
`DashboardTest.showsOnlyTheResultOfTheLastLookup`, failed before the fix.

The third symptom, an undone promotion that stays provisional, belongs to the takeover.
