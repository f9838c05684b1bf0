# Bugs 322 to 325: a change of expiry counted as a write of the old value

- **Found by** `NoReplacedValueReturns`. Each case needs at least two takeovers.
- **Symptom.** An adoption replaced a value or a delete with an older value, whose expiry another site had changed.
- **Cause.** Such a record has a high origin, and the source lacked or ignored the row that names the origin of its value.

| Bug, seeds | Cause | Fix | Test in `AdoptionEvidenceTest`, and its earlier result |
|---|---|---|---|
| 322: 400000475 | A former source withheld a whole row that ended with its own lost write. | It offers the spans before its own. | `lostUnchangedWriteDoesNotHideAnEarlierExpiryOnlyWrite`: `*1 a` |
| 323: 400000610, 400001171 | A lost write is adopted with its slot, but has no row. | Its statement names the origin of its value, and a newer state wins. | `lostExpiryOnlyWriteDoesNotReplaceANewerValue`: `old` |
| 324: 200000872 | A sink's row was ahead of its record, and ended with a delete. The source, which had purged its tombstone, looked only at that span. | It looks at the last value that it has held. | `rowThatIsAheadOfItsRecordRevivesNoPurgedKey`: the key existed |
| 325: 400001687 | The source dropped a row whose writes preceded its value, although a later adoption had repeated them on an older value. | It compares with the row's last change. | `repeatedExpiryDoesNotReplaceAValueThatWasWrittenAfterIt`: `2` |

- **Cost.** One row lookup for each offered lost write.
- Seed 200001353 was [bug 410](410-repair-omits-expiry-row.md).

## 325 after a flush or a purged delete

- **Found by** reading the first fix, which compared only a stored origin with the row's last change.
- **Fix.** If the source's flush epoch or listed purge lies between the row's writes and their repetition, the source writes a new tombstone. It keeps the row, with the delete as its base.
- **Test.** `repeatedWriteDoesNotUndoALaterDelete`. Six of its first eight cases failed without the fix: `SMEMBERS` returned, for example, `*3 a b c` instead of `*0`.
- **Cost.** One purge lookup for each offered row.

## 325 below a horizon

- **Found by** a script for a case that reading had predicted. Two sinks are removed, so that the purge raises a horizon and names no key.
- **Symptom.** The deleted set returned, as `*3 a b c`.
- **Cause.** The source dropped the row, and compared the horizon with the origin of the repetition.
- **Fix.** It keeps the row's spans without their writes, and compares the horizon with the origin of the value. The change is then undecidable, like that value itself.
- **Test.** `repeatedWriteDoesNotUndoADeleteBelowAHorizon`; both cases failed.
- **Cost.** The sink is refused until the key is written. One row lookup for each offered record that the source lacks.

## 325 after a purge of the renewed tombstone

- **Found by** a script with five sites for a case that reading had predicted.
- **Symptom.** A value of the repeating epoch, which a further sink offered, was dropped, and that sink went back to the absence.
- **Cause.** The purge recorded the version of the renewed tombstone as that of a client's delete.
- **Fix.** It records the delete that the row names. A listed purge is compared with the origin of an offered value, and an adopted record gets an origin above the purged tombstone's.
- **Test.** `deleteBeforeARepetitionKeepsItsOrigin` failed with `$-1` instead of `3` for a bound of 1 byte.
- **Cost.** One more row read for each recorded purge.
