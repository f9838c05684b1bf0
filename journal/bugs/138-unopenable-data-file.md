# Bug 138: one data file that could not be opened kept its node from starting

- **Found by** an independent model that tested disk faults.
- **Symptom.** With `EIO` from `open` of one table file, every start exited with 1.
- **Cause.** A failed open counted as damage only if the file was missing.
- **Fix.** `EIO` counts too, as it does for a read. Other errors, such as `EMFILE`, say nothing about the file.
- **Test.** `RocksEngineTest.deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot`
- **Cost.** A transient `EIO` costs a copy of that replica.
