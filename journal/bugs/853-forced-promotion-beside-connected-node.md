# Bug 853: a former source served after its majority was out for under 5 s

- **Found by** an independent model that tested the fix of [bug 804](804-outage-starts-late.md).
- **Symptom.** Two of three source nodes are paused, the link connections are reset once, and a sink is forced. After the pause, the third node returns a lost value and acknowledges writes, with all links up.
- **Cause.** That node notices only an outage of 5 s. Nothing made the promotion that long; it took 6.3 s only because its probe waited for a connected site, and 3.5 s if the probe met the reset.
- **Fix.** If the source is connected when a forced promotion would give it up, the promotion asks it for 6 s in all. So the source has promised, was paused whole for 1.5 s, lacked its majority for 5 s, or had no link.
- **Rejected, by reasoning.** A lower limit at the source would make ordinary elections wait for the sinks, as [bug 8](008-restarted-source-takes-writes.md) explains.
- **Test.** `SourceRestartTest.formerSourceRunsNoOperationAfterAPauseOfItsFollowers` has four cases with a reset; one failed before.
- **Cost.** `promote --force` beside a connected source that cannot answer takes up to 4 s longer.
