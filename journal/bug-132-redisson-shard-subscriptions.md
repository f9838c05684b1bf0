# Bug 132: a restart ends Redisson's sharded subscriptions (open)

- **Found by** an independent model that tested client libraries.
- **Symptom.** After one graceful restart, 5 of 24 listeners received nothing more.
- **Cause.** The stopping node appears as a primary without slots. In one refresh Redisson subscribes at the new owner and then unsubscribes there. Omitting failed nodes from `CLUSTER NODES` (bug 131) did not change the result.
- **Test.** `known-issues/clients/redisson_loses_shard_subscriptions.py`, an expected failure.
