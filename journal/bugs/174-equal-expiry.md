# Bug 174: `WATCH` missed an `EXPIREAT` with the current expiry time

- **Found by** an independent model that compared commands with Valkey.
- **Symptom.** `EXEC` committed where Valkey returns a null. The same run showed that the score bounds `""` and `(` were refused.
- **Cause.** An expiry write got a version only if it changed the time. Valkey reads bounds with `strtod`, for which an empty text is 0.
- **Fix.** Setting an expiry time always writes a version, and an empty bound is 0.
- **Test.** `ExpiryVersionTest`, `ValkeyDifferentialTest`
- **Cost.** Such a command is logged and replicated like any other change of an expiry time.
