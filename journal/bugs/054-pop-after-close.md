# Bug 54: a closed connection popped an element

- **Found by** an independent model that tested clients.
- **Symptom.** An element that was pushed after a worker had closed its connection was lost.
- **Cause.** Three paths missed the close: a second pop behind the first, a pop that was held during a cut, and a pop with unread input behind it, which hides the close from the node.
- **Fix.** A pop is cancelled once its connection is ending: before it is submitted, evaluated or sent to the source. The node keeps reading behind a waiting pop or `WAIT`, and discards that input after a close.
- **Test.** `BlockingCommandsTest.discardsTheCommandsBehindThePopOfAClosedConnection`, `doesNotRetryAHeldPopAfterTheEndOfTheInput`, `doesNotRunASubmittedPopAfterTheClose`; `ForwardedWritesTest.doesNotSendACancelledBatch`
- **Cost.** Input behind a pop uses the connection's memory; beyond that the pop fails with `TRYAGAIN`. So may a pop whose client has shut down only its output. A pop that has already run or crossed the link still loses its element, as in Valkey.
