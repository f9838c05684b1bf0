# Bug 621: reads of closed connections stayed queued without a bound

- **Found by** an independent model that tested overload.
- **Symptom.** 200 clients sent `SINTERCARD`, and reconnected after a timeout of 1 s. The command still timed out 70 s after the last client had left. A longer run ended in an `OutOfMemoryError`.
- **Cause.** Nothing cancelled the work of a closed connection, and no limit counted that connection any more.
- **Fix.** `Operation.isAbandoned` tells that no client awaits the result. The read pool, the queues of the cost classes and the write pipeline fail such an operation instead of running it,
  and a read without a limit on work ends at its next step.

  | Request | Abandoned |
  |---|---|
  | One that has timed out, or a read whose connection is closed | At once |
  | One that waits for a large command's turn, if the client's output has ended | After `clients.hold_timeout`, with `TRYAGAIN` |
  | Any other write | Never, because clients may send a write and close |

  The second row exists because an ordinary `close` looks like a half-close until the node writes a reply.
  A closed connection also counts toward `clients.max_connections` until its work has ended. That bounds every queue of client work, also behind a hung disk.
- **Rejected.** `TRYAGAIN` at a fixed queue length would fail clients that do wait for their replies.
- **Tests.** `AbandonedOperationTest`; in `OverloadTest`, `resetAbandonsAReadButNoWriteThatIsInItsTurn`, `endOfInputAbandonsACommandThatKeepsWaitingForLargeOnes` and `closedConnectionCountsTowardTheLimitUntilItsWorkEnds`.
  In one run of the finder's script, `SINTERCARD` answered 0.3 s after a load with 4,785 timeouts.
- **Cost.** A few volatile reads per operation that leaves the event loop.
