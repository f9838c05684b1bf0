# Bug 604: `import` stored a collection that never existed

- **Found by** two independent models, which tested the operator's tools and the product's reports.
- **Symptom.** A capped list above 16 MiB lacked up to 205 elements from its middle, and a set had members of two versions. The exit code was 0.
- **Cause.** Chunks were read at different times, and only a list's length was compared.
- **Fix.** The key is watched from before its first chunk, and an empty transaction ends the copy. If that aborts, or the connection was replaced, the key is skipped and named.
- **Test.** `ChunkedImportTest.collectionThatChangesButKeepsItsLengthIsSkipped`
- **Cost.** Five round trips per large collection. Its origin must permit `WATCH`.
