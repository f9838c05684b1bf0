# Bug 830: `COPY` of a hash with large values exhausted the heap

- **Found by** an independent model that tested the fix of [bug 662](662-large-collection-writes.md). No release had it.
- **Symptom.** `COPY` of 200 values of 4 MiB ended the leader with `OutOfMemoryError`, and the client's retry ended the next one.
- **Cause.** The external sort held one block of every run. A block has at least one entry, and a value of 4 MiB was a run by itself.
- **Fix.** A merge takes two runs, or as many as have 16 MiB in their largest blocks, and further passes merge the results. Sorted input stays one run.
- **Test.** `CollectionStoreTest.mergesFewRunsOfLargeValuesAtATime`
- **Cost.** Each further pass adds the collection's size to the temporary file. Members of ordinary size need one from about 4 GB on.
