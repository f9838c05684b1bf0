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
- **Not covered, by the code.** 325, if the source's state is a flush or a purged delete.
- **Not changed.** In seed 200001353, a former source was promoted during its rejoin, and an adopted change of expiry replaced its own lost write.
  No row was sent, because every offer had been adopted. The rejoin would have taken that write back too. The checker still reports this, since an exemption would have hidden 322 and 323.
