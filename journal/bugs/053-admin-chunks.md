# Bug 53: a caller without a password exhausted direct memory

- **Found by** an independent model that tested resource limits.
- **Symptom.** 250 connections that sent one-byte chunks with long extensions caused `OutOfMemoryError` on client connections.
- **Cause.** The aggregator ran before authentication and counted only content bytes, while each chunk retained its whole input buffer.
- **Fix.** `RequestBodyFilter` authenticates on the headers and discards the body of a refused request or a health check. It copies other chunks, so the body limit counts all retained bytes.
- **Test.** `RequestBodyFilterTest`
- **Cost.** One more copy of each admin request body, which includes a relayed restore; not measured.
