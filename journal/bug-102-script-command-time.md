# Bug 102: one `redis.call` outlasted the script's time limit

- **Found by** an independent model that tested limits.
- **Symptom.** Single commands ran for 10 to 27 s.
- **Cause.** The watchdog only enabled a Lua hook.
- **Fix.** Each charge to the `WorkMeter` checks whether the script was aborted.
- **Test.** `RequestCostTest.scriptEndsAtItsTimeLimitInsideACommand`
- **Cost.** None.
