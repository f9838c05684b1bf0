# Bug 523: `local up` failed with "it became ready after the timeout"

- **Found by** a model's stress test, once, under CPU starvation and long before the real timeout.
- **Cause.** `local up` gives up after 10 s in which a site lacks its data and no site can supply it. It measured the time since the last
  contrary finding, so one slow round of status requests counted as such a stall, even if that round found the deployment ready.
- **Fix.** A stall needs consecutive findings that span 10 s. A deployment that the final check finds ready is a success.
- **Test.** `ReadinessCheckTest`, with a simulated clock. The starvation itself was not repeated.
