# Bug 141: a write that was repeated on an expired value was lost

- **Found by** an independent model that tested the fix of bug 64.
- **Symptom.** An acknowledged `SADD` vanished with the sink's expired set.
- **Cause.** `CommandReplay` ignored the expiry time.
- **Fix.** The commands see an expired value as absent.
- **Test.** `UnchangedWriteTest.adoptionKeepsBothTheSinksValueAndTheNewerWrite`
- **Cost.** None.
