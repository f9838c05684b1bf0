# Bug 145: pipelines behind `WAIT` used up the memory for clients

- **Found by** an independent model that tested the fix of bug 54.
- **Symptom.** With two pipelines of 80 MB behind a `WAIT`, another client's `SET` of 20 KB failed with `TRYAGAIN`.
- **Cause.** Each connection read up to 64 MiB ahead, and charged it to the reserve for requests that cannot proceed otherwise.
- **Fix.** All such buffers of a node stop at a sixteenth of the memory for clients behind a `WAIT`, and at a third behind a pop. Only a buffer of up to 1 MiB may use the reserve.
- **Test.** `ReadAheadBufferTest`
- **Cost.** By default, a pop fails once 53 MiB wait on the node, instead of 64 MiB on its connection. A `WAIT` with a full buffer misses its client's close, so the commands behind it run when it ends.
