# Bug 225: a restore kept the lost `EXPIRE`s of a backup

- **Found by** an independent model that tested restores.
- **Symptom.** A backup had `EXPIRE`s that a later failover lost. After a restore beside two current sinks, the keys expired at all sites, and no conflict was listed.
- **Cause.** The backed-up source awaited an offer, so it had recorded the commands as replayable writes. Adoption compared the sink's record with the state before those writes, so the rule of bug 203 found no difference.
- **Fix.** When a sink's state replaces all keys, the source first deletes a key's replayable row if it has a change of the backup outside the sink's history. The key is then replaced and listed like any other.
- **Test.** `RestoredHistoryTest.restoreRepeatsNoLostReplayableWrite`
- **Cost.** One more row lookup per key in such a restore. The whole row is deleted, so its writes from before the fork are repeated on a later offer only if a sink offers its own row afterwards.
