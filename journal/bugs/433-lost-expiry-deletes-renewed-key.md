# Bug 433: an adopted lost expiry deleted a renewed key

- **Found by** an independent model that tested the fix of [bug 431](431-lost-write-hides-shown-change.md), which caused it.
- **Symptom.** A cut-off former source expired a key after the current source had acknowledged `EXPIRE` or `PERSIST`. Its rejoin deleted the key everywhere.
- **Cause.** The expiry had replaced a change that the source lacked, so it was adopted like a client's delete. A tombstone does not show which it is.
- **Fix.** A lost delete is superseded if the source's row has a change of expiry that the former source did not know. It stays a lost write.
- **Test.** The three cases of `ReplacedChangeTest.lostExpiryDeletesNoRenewedKey` failed with an absent key.
- **Cost.** The former source then returns to the source's value, which can be older than one that it had shown. The newer value no longer exists at any sink.
