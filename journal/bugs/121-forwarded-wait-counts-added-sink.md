# Bug 121: `WAIT` at a forwarding sink counted an added sink that lacked the write

- **Found by** an independent model that tested clients.
- **Symptom.** `WAIT 2` returned 2 while the added sink was cut off.
- **Cause.** The source told a sink what "all sinks" had confirmed, and the sink applied that to the sinks that it knew later.
- **Fix.** Each mark of the stream carries a hash of the sinks that it covers. A sink counts the others only if that matches its own list.
- **Test.** `ForwardedWritesTest.sinkDoesNotCountASinkThatWasAddedAfterTheConfirmation`
- **Cost.** 4 bytes per mark.
