# Bug 55: `EXEC` committed although its pipelined `WATCH` had failed

- **Found by** an independent model that tested clients.
- **Symptom.** `WATCH` got `CLUSTERDOWN`, and the transaction behind it committed.
- **Cause.** The node forgot the failure at what looked like the end of the pipeline, while the rest was still in the socket.
- **Fix.** `UnguardedKeys` keeps the keys of a failed `WATCH`. The next `EXEC` on their slot returns a null, unless they are watched again or `UNWATCH` comes first.
- **Test.** `WatchFailureTest`
- **Cost.** A client that has read the error and then runs a transaction without `WATCH` on that slot gets one null.
