# The structure of a partition

**Problem.** `Leader` was the entry builder, the view of unapplied state and a scheduler. It had 64 dependent classes and gave each the whole replica.
Sixteen classes of the package formed one cycle, two classes implemented the same write set, and the pipelines were tested only through whole nodes.

| Decision | Reason | Rejected |
|---|---|---|
| `PendingState`, `EntryBuilder` and `LeaderScheduler`, held by a `PartitionLeader` without shortcuts | A call names what it touches, and a class can take one part. | Delegating methods, which keep the large interface. |
| `ReplicaView` below the leader; `Replica` above the pipelines | This edge closed most of the cycle. Callers no longer reach the Raft group, deletion or leadership transfer. | |
| One `WriteSet` class. A savepoint is a nested set that is merged into its parent. | Limits, sizes and the rule for a key that is written and deleted exist once. | One shared set with an undo log. The deletes of expired keys must survive a rollback, and a transaction above the limit must fail as a whole, not in its last command. Each would be an exception in that log. |
| One `WriteObserver`, called after an operation's changes | A new consumer needs no further callback. | A callback per kind of change; adoption had needed six. |
| A `RequestBudget` per run, created from its `CostClass` | It replaces thread-local flags that each kind of request set and restored. A table now holds each class's limits. | A parameter on every path. The store's reads, replies and Lua's allocator reserve memory, so each of their callers would carry it; they still find the budget through their thread. |
| `PartitionHarness`: one to five replicas over the production Raft, log and store | A pipeline test takes about 50 ms, and can stall one thread. | Mocks of Raft, which would hide the order of commit and apply. |

The callers were switched by a script over the compiler's syntax trees, which also made public exactly the members that cross a subpackage.

**Cost.** Three alternating runs of `bench --mode cpu --sites 1 --nodes 3` at 8,000 writes/s and 12,000 reads/s, on a saturated host.
The new build also has the release's other changes, so this shows only that their sum is within the noise.

| CPU µs | Release 0.3.0 | New |
|---|---|---|
| Per write | 222, 208, 202 | 217, 216, 199 |
| Per read | 64, 64, 58 | 62, 62, 67 |
