# Bug 55: `EXEC` committed although its pipelined `WATCH` had failed

- **Found by** an independent model that tested clients.
- **Symptom.** `WATCH` got `CLUSTERDOWN`, and the transaction behind it committed.
- **Cause.** The node forgot the failure at what looked like the end of the pipeline, while the rest was still in the socket.
- **Fix.** `UnguardedKeys` keeps the keys of a failed `WATCH`. The next `EXEC` on their slot is aborted, unless they are watched again or `UNWATCH` comes first.
- **Test.** `WatchFailureTest`
- **Side effect.** An independent model's pooled connections got a null for unwatched, read-only transactions about 45 times in 12 minutes.
  Valkey returns none without a `WATCH`, so an application may not check for it. Such a transaction now runs if it cannot write or publish, and otherwise gets `EXECABORT`.
- **Cost.** A client that has read the error and then writes in a transaction without `WATCH` on that slot gets one error. Its bytes equal those of a delayed pipeline.
