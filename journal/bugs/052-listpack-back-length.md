# Bug 52: `RESTORE` stored other data than its payload held

- **Found by** an independent model that tested commands.
- **Symptom.** After an element of 16,378 bytes in a listpack of Valkey 9.1, the element `b` was stored as `98`.
- **Cause.** The reader computed the width of the back length and skipped it. Valkey 9.0 writes three bytes for the length 16,383, and 9.1 two.
- **Fix.** `RdbReader` decodes the back length, which accepts both widths, and checks it, the total length and the element count. Changing the bound would have corrupted payloads of earlier releases instead.
- **Test.** `RdbReaderTest`
- **Cost.** An inconsistent listpack is now refused.
