# Bug 32: live writes waited behind a fullsync on a slow link

- **Found by** `CatchUpScenario nodes=1 partitions=8 writes_per_second=400 cut_seconds=400 players=33000 queue=1MiB timeout_seconds=300`, at 1.25 Mbit/s.
- **Cause.** After a drain, the window briefly allowed several times the capacity. Each partition queued repairs for that rate, ahead of the stream.
  The sinks' delta bases also queued for 0.9 s in the reverse direction, ahead of the acknowledgements.
- **Fix.** For 4 s after a standing queue, a connection's rate is at most twice what it delivers. A repair chunk is 20 ms of the link, not 50. Replies get 0.5 of the repairs' bytes, not 0.7.
- **Test.** `CatchUpTest.liveWritesStayWithinTwoSecondsDuringAFullsyncOnASlowLink`

| Change | Seeds | Longest wait, s | Catch-up, s |
|---|---|---|---|
| None | 6 | 2.0 to 2.9 | 51 to 53 |
| The rate limit for queues, but not for pacing | 4 | 1.85 to 2.65 | 50 to 52 |
| Smaller chunks | 4 | 2.2 to 2.45 | 50 to 52 |
| Smaller chunks and the rate limit | 4 | 1.35 to 2.45 | 49 to 53 |
| The same with a factor of 1.5, which failed two pacing tests | 4 | 0.9 to 1.35 | 49 to 51 |
| **All three** | 6 | 0.9 to 1.95 | 51 to 55 |

The margin is thin, and the rate limit at first [delayed bursts](219-bursts-paced-at-idle-rate.md). A write still waits behind a backlog that is replayed in order, and until its key is repaired.
