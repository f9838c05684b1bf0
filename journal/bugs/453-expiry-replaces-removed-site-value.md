# Bug 453: a later source's `EXPIRE` replaces the value of a removed site

- **Found by** `NoReplacedValueReturns`, seed 200000067 at d325c68 with the fix of bug 450.
- **Symptom.** A removed sink is promoted and writes a key. Another site takes over in a higher epoch, and changes only the expiry of the older value. The removed site is promoted above it and added again, and then returns the older value.
- **Cause.** That takeover awaits no removed site, so it keeps no [row](../decisions/adoption-evidence.md) for the change. A sink then offers it as a write of the value.
- **Not tried.** The sink could report the last epoch whose rows it lacks, and the source could refuse it. That changes the protocol.
- **Test.** `RemovedSourceExpiryTest`, an expected failure.
- **Closed** in 0.4.0, where [copy, then fork](../decisions/copy-then-fork.md) replaced adoption.
