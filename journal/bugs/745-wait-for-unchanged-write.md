# Bug 745: `WAIT` at a cut-off former source confirmed a write that changed no byte

- **Found by** an independent model that tested the fixes of `WAIT`.
- **Symptom.** The new source creates a session. At the former one, `DEL` of that session returns 0, and `WAIT 2` returns 2. The session stays, and no lost write is listed.
- **Cause.** Such a write does not advance the position, which the sinks had confirmed before the cut.
- **Fix.** A leader notes the position and time of its last unchanged write, and assumes one at its start. A sink that has confirmed no later change counts only once it has acknowledged a packet that was sent afterwards.
  A repeated query states the age of its wait, or a stream of unchanged writes would prolong the wait for ever if the round trip exceeds 500 ms. That JSON field is optional, and release 0.4.0 ignores it.
- **Rejected, by reasoning.** A fresh acknowledgement for every `WAIT` costs a log entry in each partition of each sink. The arrival time of an acknowledgement proves nothing after a pause.
- **Test.** `SiteWaitFreshnessTest.writeThatChangedNothingNeedsALaterAcknowledgement`
- **Cost.** One comparison per write operation, and a clock reading per unchanged one; not measured. `WAIT` takes a round trip after an unchanged write, and a new leader counts no sink that it has not reached.
