# Bug 855: `check` reported false violations after a late switchover

- **Found by** a [run on a starved machine](../measurements/check-0.4.0.md#a-committed-switchover-with-an-error-reply).
- **Symptom.** A committed switchover returned an error, and `check` listed over 52,000 violations that had not happened.
- **Cause.** It asked `status` for the outcome only after a lost reply. After an error it repeated the command until its timeout, and recorded no change of source.
- **Fix.** It asks after any failure. An error reply to a committed switchover is still a failure of the check, now with that error's text, and the history has the change.
- **Test.** `OperatorTest.errorReplyToACommittedSwitchoverFailsTheCheckButChangesTheSource` replaces a test that demanded a history without the change.
- **Cost.** None.
