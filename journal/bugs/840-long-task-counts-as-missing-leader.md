# Bug 840: `status` took any task over 800 ms for a missing leader

- **Found by** a model that measured [cache misses](../decisions/cache-misses.md#spare-threads-for-reads).
- **Symptom.** A partition whose current task read from a slow disk was listed as unavailable, its sinks as disconnected, and `/readyz?role=source` returned 503.
- **Cause.** The request overtakes the queue ([bug 629](629-busy-leader-reported-missing.md)), but not the running task. The call ignored the node's answer that the request was running.
- **Fix.** That answer restarts the timeout, for up to 2.5 s in all. A silent node still costs 800 ms. No old report is reused, so takeovers see only current answers.
- **Tests.** `BusyNodeTest.statusAndReadinessWaitForALongTaskOfALeader`, and `statusReportsPartitionsWhoseTaskHangs` for the bound
- **Cost.** Beside a hung partition, `status` takes 2.5 s, and the lag that it reports includes that wait. A task of over 2.5 s still counts as a missing leader; by then its clients get `TRYAGAIN`.
