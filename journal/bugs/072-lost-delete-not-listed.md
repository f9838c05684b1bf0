# Bug 72: a lost delete was not listed

- **Found by** an independent model that tested takeover.
- **Symptom.** `apply` at two former sources left a key that the later one had deleted.
- **Cause.** A lost delete of a key that the source lacked was exported only if adoption revived the key, not if `apply` did.
- **Fix.** `DivergentTombstones` replaces, and so exports, every lost delete.
- **Test.** `LostWriteOrderTest.listsTheLostDeleteOfAKeyThatTheSourceLacks`
- **Cost.** More listed deletes, each of which a rejoin repairs.
