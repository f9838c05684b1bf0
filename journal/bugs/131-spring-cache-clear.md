# Bug 131: Spring's `cache.clear()` cleared nothing while a node was down

- **Found by** an independent model that tested client libraries.
- **Symptom.** All 20 entries remained, without an error.
- **Cause.** `CLUSTER NODES` listed the failed node as a primary without slots, and Lettuce's `KEYS` to it timed out.
- **Fix.** Such a node is omitted.
- **Test.** `RoutingTest.failedNodeWithoutSlotsIsNotListedAsAPrimary`
- **Cost.** `CLUSTER NODES` no longer shows such a node; `status` does.
