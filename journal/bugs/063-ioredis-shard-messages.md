# Bug 63: ioredis got shard messages twice after a node restart

- **Found by** an independent model that tested clients.
- **Symptom.** 7 of 24 channels delivered every later message twice.
- **Cause.** ioredis subscribes again at a slot's new leader, and expects the former one to end the subscription.
- **Fix.** `ShardOwnership` confines the sharded subscribers of ioredis, which it knows by their connection name, to this node's slots: `MOVED` for a subscription elsewhere, no delivery after a move, and a close that makes ioredis subscribe again. By its source, Valkey's `sunsubscribe` message would lose the subscription whenever ioredis then read a stale topology.
- **Test.** `PubSubTest.leaderChangeEndsOnlyTheShardSubscriptionsOfIoredis`
- **Cost.** After a leader change, that connection misses messages until ioredis has reconnected.
