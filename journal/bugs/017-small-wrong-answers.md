# Bug 17: small wrong answers

**Found by** reasoning in earlier journal entries. The first two were reproduced on the simulated replicas.

## A sink's `DBSIZE` counted part of a repaired transaction

- **Symptom.** A transaction took 3,000 keys to 2,000. While reads already saw all of it, the count was 3,000, 2,947, 2,876 and so on.
- **Cause.** The store's counter changes only when a published change is moved to the records.
- **Fix.** `StagedView.countKeys` takes the counter together with a snapshot, and adds the effect of the changes that remain to be moved.
- **Test.** `AtomicRepairTest.keyCountIncludesTheWholeTransactionDuringItsPublication`
- **Cost.** `DBSIZE` opens a snapshot of each partition. During a publication it reads the metadata of each remaining key, as a large read beyond 1,024 keys.

## A read-only `EXEC` aborted although its key had not changed

- **Cause.** A replica that has purged a tombstone gives `WATCH` its position. A read that still saw the tombstone required an equal version.
- **Fix.** As in a writing transaction, a tombstone is a change only if it is newer than the token.
- **Test.** `KeyspaceIsolationTest.tombstoneIsUnchangedForALaterPositionAsToken`

## `WATCH` of an absent key aborted after 1,024 purges of other keys

- **Cause.** `RemovedKeys` remembers that many removals, and assumed a change beyond them.
- **Fix.** A connection registers its watched keys at the local replica until its transaction ends. The replica remembers the last removal of each.
- **Test.** `KeyspaceIsolationTest.registeredWatchIsExactAfterManyPurgesOfOtherKeys`, `WatchFailureTest.keepsAWatchRegisteredUntilItsTransactionOrConnectionEnds`
- **Cost.** A watched key counts 128 more bytes toward its transaction's limit.

## Not changed

| Case | Reason |
|---|---|
| A cut-off sink serves expired keys. | The source may have extended the expiry time. Hiding the key would then revive it later, which promise 3 forbids. |
| `WATCH` of an absent key at a sink aborts a forwarded transaction after 1,024 purges. | The abort is safe, and the client repeats the transaction. An exact answer needs unbounded history, or a registration at the source: a round trip for each `WATCH`, which a cut-off sink could not serve. |
| Several nodes return the same key from `KEYS` and `SCAN` for 11 minutes. | Otherwise a scan across a leader change omits keys ([client topology](../decisions/client-topology.md)). Valkey's [contract of `SCAN`](https://valkey.io/commands/scan) permits repeats, so only `KEYS` over all nodes differs. |
| An auto-pipeline of ioredis fails between `MOVED` and its refresh. | The race is inside the library. [Client libraries](../../docs/reference/known-issues.md#client-libraries) states it. |

Further options were rejected by reasoning, without an implementation:

| Option | Why not |
|---|---|
| `KEYS` covers only the partitions that the node leads. | If a partition moves to a node that has already answered, or that the client does not know, its keys are silently missing. The former leader cannot tell that case from the one in which the new leader answers later, so it must choose between repeats and omissions. |
| Before forwarding, the sink checks its own registered watch, and advances an absent key's token to its position. | It is sound only if the sink has seen every change since `WATCH`. A key that was created, deleted and purged in a gap would go unnoticed, and `RemovedKeys` knows nothing of gaps. The source could rule that out if it got both tokens and knew which purges no sink had confirmed. That changes the forwarding protocol, and a mistake would turn a needless abort into a lost update. |
| The source keeps one horizon per hash bucket. | It only lowers the probability. |

The first three are expected failures in `CutOffSinkExpiryTest`, `KeyspaceIsolationTest` and `ScanScopeTest`.
