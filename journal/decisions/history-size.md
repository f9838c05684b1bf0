# The history in every log entry

## The problem

Each entry of a sink held the whole replication state, with the history. That is never pruned, and grows by 86 bytes per epoch.
After a thousand switchovers, each batch of the stream would cost 86 KB of log on every replica.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Prune old epochs | A backup or a removed site can return with a position of any age. Without its branch, all its keys would count as diverged. |
| Keep the history in a table | The header, transfers, backups and the serving guard read the state as one value. All would need a second source. |
| **Log only the changed prefix of the state** | The history is encoded last. An entry names the length of the suffix that stays, so `partition` still treats the state as opaque. |

A leader's first entry with a state holds it whole, so no entry depends on an earlier term's encoding. So does, in effect, each change of the history.
The encoded history is cached. What still grows with the epochs is a copy in memory per entry, the stored header, `Open`, and a promise's answer.

`LongHistoryTest` compares the bytes that 50 writes add to the sink's log before and after a thousand epochs. It passed with a thousand switchovers too,
but took three CPU-minutes, so it now promotes an isolated source. That run also showed comparisons of positions walking whole lineages; they now stop at the lower epoch.
