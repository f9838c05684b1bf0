# Bug 304: an unchanged write of any key made the source refuse a sink that was added again

- **Found by** `Convergence` in seed 400001185 at 6bc5d19.
- **Symptom.** A promoted site removed a sink that was ahead of it, and added it again. The keys that only that sink had were listed instead of adopted, and it was refused, although nothing had been deleted.
- **Cause.** The horizon of [bug 70](070-readded-sink-revives-key.md) applied after any write that left no version, even one of an existing key or after the addition.
- **Fix.** It does not apply to a sink that was awaited at its removal, whose own horizon covers the writes of absent keys.
- **Test.** `ReaddedSinkOfferTest` failed with `["(absent)"]` instead of `["1"]`.

## Writes of absent keys

- **Symptom.** `SREM` or `DEL` of any absent key still refused such a sink.
- **Cause.** Either raised one horizon for all keys.
- **Fix.** The `SREM` has a row already. The `DEL` leaves a tombstone while a removed sink is awaited.
- **Same mistake.** The purge of a placeholder tombstone, which a rejoin leaves, raised the horizon too. A site that was promoted after its rejoin then refused the sink.
- **Test.** Five cases of `ReaddedSinkAbsentKeyTest` failed with `["(absent)"]`.
- **Changed test.** `SinkMembershipTest.sinkThatIsAddedAgainRevivesNoDeletedKey` expected the refusal; it now expects the absence at both sites, and one conflict.
- **Cost.** While a removed sink is awaited, such a `DEL` is replicated like any other.
- **Failed attempt.** The first fix recorded and streamed the `DEL` as a purge of its key, without a tombstone. An independent model that tested it found that a lost one was in no list (`listsALostDeleteOfAnAbsentKey`).
  On a busy host, such deletes also ran 5 to 10 times slower, and raised a sink's lag from 0.7 s to between 2.7 and 5.2 s. It was undone.
- **Open.** While a removed sink is awaited, the purge of any tombstone raises the horizon, so the sink is then still refused. Listing each purge by its key has the cost of that attempt.
  The expected failure is `purgedDeleteOfAnAbsentKeyRefusesNoSink`.
