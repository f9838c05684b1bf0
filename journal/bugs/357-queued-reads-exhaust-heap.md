# Bug 357: concurrent reads of a long list ended the node

- **Found by** an independent model that tested the request path. It is a regression of the lanes of [bug 99](099-large-reads-block-partition.md).
- **Symptom.** 300 clients sent one `LRANGE` of a 15 MB list each, and the node exited with `OutOfMemoryError`.
- **Cause.** A request that exceeded its lane's limit kept its partial reply, which no account was charged for, while it waited for the next lane.
- **Fix.** `Task.evaluateTask` clears the reply whenever a run is abandoned. That covers reads, writes and scripts.
- **Test.** `RequestCostTest.abandonedRequestKeepsNoPartialReply`, seen failing.
- **Cost.** None.
