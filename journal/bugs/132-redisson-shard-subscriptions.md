# Bug 132: a restart ends Redisson's sharded subscriptions (open)

- **Found by** an independent model that tested client libraries.
- **Symptom.** After one graceful restart, 5 of 24 listeners received nothing more.
- **Cause.** When a slot moves to a known primary, `PublishSubscribeService.reattachPubSub(int)` of Redisson 4.8.0 unsubscribes its sharded channels.
  Its bytecode then passes the codec of the *unsharded* channel, which is null, to `ssubscribe`. Its trace log shows five `SUNSUBSCRIBE` and no later `SSUBSCRIBE`.
- **Comparison.** The same subscriber ran against three primaries of Valkey 9.1.0, and the slots of 11 of its 24 channels were migrated.
  After 30 s, exactly those 11 received nothing. Without the migration, all received their message. The fault is the library's, but Headwater moves slots at each restart, and Valkey only when it is resharded.
- **Test.** `known-issues/clients/redisson_loses_shard_subscriptions.py`, an expected failure. It needs no race: all subscriptions stay on running nodes.

| Option at the node | Result |
|---|---|
| Omit failed nodes from `CLUSTER NODES` (bug 131) | Measured: no change. |
| Ignore the `SUNSUBSCRIBE` | By reading, Redisson has already removed the subscription from its tables. |
| Never show Redisson a moved slot | It would keep sending commands to a stopped node. |
| Show each move as a failover | A failover moves all slots of a primary to one node, so each partition would need its own address. |
