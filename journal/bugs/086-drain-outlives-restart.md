# Bug 86: a drain outlived its command

- **Found by** an independent model that tested takeover.
- **Symptom.** After a restart of the whole source during `switchover`, writes were refused for the whole drain timeout.
- **Cause.** The drain ended only if its node was unreachable, and the restarted node was reachable.
- **Fix.** A node ends any drain that names it and that it is not running.
- **Test.** `LateRequestTest.restartOfItsCoordinatorEndsADrain`
- **Cost.** None.
