# Bug 102: one `redis.call` outlasted the script's time limit

- **Found by** an independent model that tested limits.
- **Symptom.** Single commands ran for 10 to 27 s.
- **Cause.** The watchdog only enabled a Lua hook.
- **Fix.** Each charge to the `WorkMeter` checks whether the script was aborted.
- **Test.** `RequestCostTest.scriptEndsAtItsTimeLimitInsideACommand`
- **Cost.** None.

`RESTORE` still sorted a collection without charging the `WorkMeter`, so a script ran 3.1 s past its limit. Each comparison is now charged (`CollectionLoaderTest`).
