# Bug 431: a former source went back beyond what it had shown as a sink

- **Found by** an independent model that tested takeover on real processes.
- **Symptom.** Site c showed a newer value and a delete, was promoted, wrote those keys, and was lost. After its rejoin to a site that had missed all of that, it returned the older values and the deleted key. Only its own writes were listed.
- **Cause.** Its lost writes had replaced the changes that it would have offered, and a lost write was adopted only with other changes of its slot.
- **Fix.** While it keeps adoption evidence, a source records each change of another site that a write replaces before all sinks have confirmed it (`ReplacedChanges`).
  Its offer names that change, and a source that lacks it adopts the lost write, with the lost transactions of its slot. A write of the new source still wins.
- **Rejected, by reasoning.** Adopting all lost writes of a site that holds any such change would apply a rival's writes, a flush included, without an operator. The queue has base versions only for deltas, and can overflow.
- **Test.** `ReplacedChangeTest`; six of its seven cases failed with `old`.
- **Changed test.** `ConsecutiveTakeoverTest.keepsALostWriteThatIsBasedOnAnUnadoptedTransaction` expected a site to lose a key that it had shown as a sink. That script now expects the adoption and a conflict, under another name.
  The old name has a script whose lost transaction replaces no such key.
- **Cost.** One small row for each key that some sink lacked at the takeover and that the new source writes. Such a write is no longer left to `lost-writes apply`. The store has another table.
- **Regressions.** Bugs [433](433-lost-expiry-deletes-renewed-key.md) and [434](434-lost-write-and-flush.md). Since their fixes, the former source still goes back if it deleted a key whose expiry the new source has changed, or deleted it in a period with its own flush.
- **Limits, by the code.** A restored source does not adopt such a write, because its history does not show what a failover has lost. A replaced delete whose tombstone was already purged gets no row.
  `MonotonicSinkReads` still exempts each key that a former source wrote last, so the simulation does not check this.

## Open: three writes get no row

Independent models that tested the fix found these. No fix was tried.

| Write | Cause | Expected failure in `known-issues/takeover` |
|---|---|---|
| By `lost-writes apply` | `LostWriteReceiver` does not call `recordReplacement`. | `applied_write_hides_value_shown_as_sink.py` |
| After `sink remove` of all sinks | Without a sink, every change counts as confirmed. | `write_without_sinks_hides_shown_value.py` |
| After the upgrade of a site that 0.2.0 promoted | The recording has not started yet. | None; the script needs that release. |
