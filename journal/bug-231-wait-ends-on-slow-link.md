# Bug 231: an emptied sink is refilled before a slow adoption ends

- **Found by** an independent model that tested the fix of [bug 251](bug-251-refill-before-adoption.md).
- **Symptom.** A promoted site adopted from a reachable sink at 1 Mbit/s while two of its nodes restarted in turn. In 2 of 3 runs, the emptied third site then served old values.
- **Cause.** Not established. `status` suggests that a partition ended its wait in the middle of the offer.
- **Open;** no fix was tried, and no test shows it.
