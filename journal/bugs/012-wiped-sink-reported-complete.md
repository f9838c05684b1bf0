# Bug 12: the source reported an emptied sink as complete

- **Found by** the simulation (seed 62439); an independent model reproduced it on processes.
- **Symptom.** A paused sink lost its disks. With its links up, the source kept its `complete_through` and `pending_writes` of 0.
- **Cause.** Only a session revealed the loss, and a paused sink has none. The withdrawal was not committed, left `pending_writes` alone, and ignored a sink that held the data of another deployment.
- **Fix.** The source probes a paused sink every second. A probe reply, a `Hello` or a refusal withdraws both figures durably. Without a message from the sink, nothing tells a wipe from a cut.
- **Test.** `UnknownProgressTest.pausedSinkIsCompleteOnlyIfItKeepsItsDisks`
- **Cost.** Two small packets per second and partition of a paused sink.
- **Review.** An independent model confirmed the argument. The only safe report would call every silent sink empty, which hides the size of the gap in each ordinary cut.
  Expected failure: `UndetectedFaultTest.sinkThatIsWipedDuringACutIsNotReportedComplete`.
