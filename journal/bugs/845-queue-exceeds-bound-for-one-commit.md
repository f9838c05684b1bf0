# Bug 845: the queue exceeds a small bound for one commit (open)

- **Found by** a [release check](../measurements/release-check-0.4.0.md), with 1.9 MB against 0.72 MB, and by `BenchCommandTest` on an overloaded machine.
- **Cause.** A trim is a log entry that follows the entries in flight. The margin for those is a quarter of the partition's share, and at most 8 MiB. With the test's share of 4 KiB, one entry of the preload exceeds it.
  Polling the metric during that test's run showed 669,308 bytes against 98,304 once in the preload, and never over 80,000 afterwards. A busy machine lengthens the commit, so a sample meets it more often.
- **A second bug** made it look like a fault of the measured run: `bench` reads the gauge every 2 s, and its first samples repeated a reading of the preload. It now discards that reading when the load starts.
- **Why it is open.** Both options were judged from the code:

  | Option | Judgment |
  |---|---|
  | Trim in the entry of the write | Exact, but the stream reads a row only once it is applied. Each such burst would overflow on a healthy link, and synchronous writes would wait for a fullsync. |
  | Hold writes until the trim has made room | It limits a partition to its share per two commits, and one large write still exceeds the bound. |

  The excess is that of the entries in flight, which the heap budget bounds, and it does not grow with an outage.
- **Test.** `QueueBoundTest` is an expected failure.
