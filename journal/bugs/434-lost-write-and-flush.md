# Bug 434: an adopted lost write survived a flush, and a lost flush was adopted in part

- **Found by** an independent model that tested the fix of [bug 431](431-lost-write-hides-shown-change.md), which caused it.
- **Symptom.** A losing rival's write created a key after the winner's `FLUSHALL`. The rival's own `FLUSHALL` deleted the keys that the winner had missed. Neither was listed.
- **Cause.** A flush was compared with a lost write by epoch, and the loser's can be higher. The deletes of a flush counted as ordinary writes.
- **Fix.** A flush that the former source did not know supersedes its lost writes. After its own flush, it asks for the adoption of no delete.
- **Test.** `ReplacedChangeTest.lostWriteOfAHigherEpochDoesNotSurviveAFlush` and `lostFlushDeletesNoKeyAtTheSource`; both failed.
- **Cost.** After a lost flush, the former source returns to the source's values, which can be older than those that it had shown.
