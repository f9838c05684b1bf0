# Bug 95: a script allocated 1 GiB

- **Found by** an independent model that tested limits.
- **Symptom.** `string.match` copied 32 captures of 31 MiB before the memory limit ended it.
- **Cause.** The allocator cannot refuse memory under a Java frame, and nothing checked the abort between captures.
- **Fix.** Each capture checks it.
- **Test.** `RequestCostTest.scriptCopiesNoCaptureBeyondItsMemoryLimit`
- **Cost.** None.
