# Structure of the client port

- **Problem.** 38 of the 56 classes of `resp` formed one dependency cycle. They read each other's fields and the system clock, and bug fixes had added flags.
- **Result.** `resp` keeps the wire format, and `frontend` has ten acyclic subpackages ([details](detailed-rules.md#the-client-port)).
  By `jdeps`, the largest cycle of classes is the five that queue, batch and dispatch tasks. Three pairs remain too.
- **Order.** The cycle was broken first, in one package. The move then changed only packages and visibility.

| Before | Now |
|---|---|
| A timed-out request was replaced by a substitute, or was in two queues and charged twice | `RequestSequencer`: five request states, and one queue at a time |
| Five flags for `WATCH` and `MULTI` | `WatchState`, and the two states of the queue |
| A blocked pop's timer and scope doubled as its state | Four phases |
| Retries rewrote failure codes | `RetryPolicy` |
| Three classes matched library names | `ClientProfile` |

- **Rejected.** A type parameter for the session in every handler needed an unchecked cast at dispatch. Commands get accessor functions instead, and `ClientSession` holds the two casts.
  `ReplyWriter` stays in `command`, whose handlers call it.
- **Not done.** The simulation does not run the client port, which still needs Netty's sockets and three threads of its own.

Microseconds of the node's CPU time per request: one node, `valkey-benchmark` with 32 connections and values of 100 bytes, in alternating runs on a busy host.

| Requests | Before | After |
|---|---|---|
| `GET`, pipelines of 16 | 3.75, 3.49, 3.75, 3.63 | 3.75, 4.01, 3.71, 3.71 |
| `SET`, pipelines of 16 | 13.05, 12.35, 12.40, 13.00 | 12.37, 13.28, 11.87, 13.18 |
| `GET`, no pipeline | 17.00, 17.75, 15.55, 16.65 | 16.90, 17.30, 17.80, 16.35 |

The differences are within the spread of the runs.
