# Bug 113: `import` skipped a list within the value limit

- **Found by** an independent model that tested clients.
- **Symptom.** A list of 3 million one-byte elements was "too large".
- **Cause.** Its transaction counted 24 extra bytes per argument, and exceeded 64 MiB.
- **Fix.** A collection of more than 2^19 elements is written with one `RESTORE`.
- **Test.** `RedisTypeTest.writesAListOfMillionsOfElementsAsOnePayload`
