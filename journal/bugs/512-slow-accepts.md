# Bug 512: a busy node accepted one connection per loop iteration

- **Symptom.** 1,000 clients waited 15 to 27 s for their first reply. Of 6,000 clients that reconnected after each timeout of 1 s, under a third succeeded 40 s later.
- **Cause.** With epoll, Netty accepts again only if the last read filled its buffer, and for a listener it compares the accepted descriptor with 1. The limit of 512 from [bug 24](024-unlimited-waits.md) was never reached. Its test used no socket.
- **Fix.** `NettyListeners` turns that test off for the client, peer, link and admin listeners. The 6,000 clients then had their full rate in the first 5 s (one run).
- **Consequence.** One iteration can now start 512 TLS handshakes, on the loop that also runs Raft below eight cores. Their delegated tasks moved to a pool.
  The loop's CPU time per connection fell from 735 and 668 µs to 289 and 317 µs; BoringSSL does the rest inline.
- **Not reproduced.** One starved run with 256 partitions had a restarted node that answered nothing for four minutes, and executed timed-out writes 55 s late, as a full accept queue would.
  A restart of 0.3.0 under 4,000 reconnecting clients had 1,089 connections in the queue after 5 s, but recovered within 10 s.
- **Test.** `OverloadTest.acceptsAllWaitingConnectionsInOneIteration` accepted 1 of 100 without the fix. `TlsHandlersTest` covers the pool.
