# Bug 304: an unchanged write of any key made the source refuse a sink that was added again

- **Found by** `Convergence` in seed 400001185 at 6bc5d19.
- **Symptom.** A promoted site removed a sink that was ahead of it, and added it again. The keys that only that sink had were listed instead of adopted, and it was refused, although nothing had been deleted.
- **Cause.** The horizon of [bug 70](bug-070-readded-sink-revives-key.md) applied after any write that left no version, even one of an existing key or after the addition.
- **Fix.** It does not apply to a sink that was awaited at its removal, whose own horizon covers the writes of absent keys.
- **Test.** `ReaddedSinkOfferTest` failed with `["(absent)"]` instead of `["1"]`.

## Writes of absent keys

- **Symptom.** `SREM` or `DEL` of any absent key still refused such a sink.
- **Cause.** Either raised one horizon for all keys.
- **Fix.** The `SREM` has a row already. The `DEL` takes a position, and is recorded and streamed as a purge of its key.
- **Same mistake.** The purge of a placeholder tombstone, which a rejoin leaves, raised the horizon too. A site that was promoted after its rejoin then refused the sink.
- **Test.** Five cases of `ReaddedSinkAbsentKeyTest` failed with `["(absent)"]`.
- **Changed checks.** `SinkMembershipTest.sinkThatIsAddedAgainRevivesNoDeletedKey` expected the refusal; it now expects the absence at both sites, and one conflict.
  `MonotonicSinkReads` knew the delete of a missing key only at the source, and now accepts it as the cause of an absence at a sink.
- **Cost.** While a removed sink is awaited, each such `DEL` writes three rows at every site. A transaction's heap reservation does not include them.
- **Limit.** The purge of a real tombstone still raises the horizon while a removed sink is awaited, which is [bug 10](bug-010-purge-forces-reset.md). Seed 200000211 showed that on an intermediate commit.
