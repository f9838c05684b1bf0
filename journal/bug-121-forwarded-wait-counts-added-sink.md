# Bug 121: `WAIT` at a forwarding sink counts an added sink that lacks the write

- **Found by** an independent model that tested clients.
- **Cause, from reading.** `LeaderView.countConfirmedSinks` returns the current number of sites for a position that the earlier sinks confirmed.
- **Fix.** None yet.
- **Test.** `known-issues/clients/forwarded_wait_counts_added_sink.py`, an expected failure.
