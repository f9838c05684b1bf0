# What client libraries need, and which ones repeat writes

With release 0.1.0, the locks and rate limiters of every library in a trial failed, although the tests of plain commands passed.
The idioms are now tests. They first ran against a Valkey 9.1 cluster, whose `INFO commandstats` listed what they send.

| Library | Sends, beyond the commands of 0.1.0 |
|---|---|
| All | `EVAL`, `EVALSHA`, `SCRIPT LOAD` |
| Spring | `KEYS` to clear a cache; `DUMP` and `RESTORE` to rename a session; `PSUBSCRIBE` for a lock. It tries `DELEX`, and falls back to a script after `ERR unknown command`. |
| Redisson | `EVALSHA_RO`, `struct`, `PUBSUB SHARDNUMSUB`, `SSUBSCRIBE`, and `SPUBLISH` inside scripts; `WAIT` and `WAITAOF` as probes. |

One need did not show there: without `os` in `INFO`, Redisson assumes Windows, and misreads the lengths in its own events.

## Repeated writes

A proxy in front of a one-node Valkey cluster forwarded one increment, and then closed the connection or delayed the reply by 12 s.
The table has the counter's final value, from one run each. Repetition is the client's decision, so Headwater was not in this experiment.

| Client and settings | Closed | Delayed |
|---|--:|--:|
| Lettuce | 2 | 1 |
| Lettuce, `replayFilter` always true or always false | 2 | 1 |
| Lettuce, `autoReconnect(false)`; the connection stayed unusable after the close | 1 | 1 |
| Lettuce, `REJECT_COMMANDS` | 1 | 1 |
| Jedis | 2 | 2 |
| Jedis, `maxAttempts(1)` | 1 | 1 |
| Redisson, `incrementAndGet` | 1 | 1 |
| Redisson, a script | 2 | 4 |
| Redisson, a script, `setRetryAttempts(0)` | 1 | 1 |
| ioredis | 2 | 1 |
| ioredis, without failover retries and resending | 1 | 1 |
| node-redis; GLIDE | 1 | 1 |
| redis-py | 2 | 1 |
| redis-py, `socket_timeout=5` | 2 | 2 |
| redis-py, `socket_timeout=5`, no retries | 1 | 1 |

Two guesses were wrong: that `replayFilter` is Lettuce's switch for this, and, from `incrementAndGet` alone, that Redisson repeats nothing.
