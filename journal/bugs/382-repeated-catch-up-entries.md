# Bug 382: a returning node received entries twice

- **Found by** an independent model, which once saw 1,917 MB sent for 1,500 MB of missed writes. That run was not repeated.
- **Cause.** A follower that applies slowly refuses entries at its backlog limit. The leader stopped only after a refusal, so it sent nearly every window twice.
- **Fix.** A follower that lacks committed entries reports its pause at half the limit, and the leader then holds back committed entries.
- **Test.** `CatchUpTrafficTest`. Without the fix: `Expecting AtomicInteger(3830) to have value: 2000`.
- **Cost.** None measured. An entry above half the limit, or a backlog of unsynced bytes, can still cause a refusal.
