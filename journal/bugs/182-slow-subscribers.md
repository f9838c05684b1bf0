# Bug 182: slow subscribers delayed the messages of other channels

- **Found by** an independent model that tested the fix of bug 146.
- **Symptom.** While eight subscribers read a burst slowly, a `PUBLISH` of 5 bytes took 5 s.
- **Cause.** `FanOutPacer` waited for all unsent messages, also those that it had not paced.
- **Fix.** It counts the bytes that it has paced, less all that have drained since.
- **Test.** `FanOutPacerTest.doesNotWaitForMessagesThatItHasNotPaced`
- **Cost.** None. A large fan-out to slow subscribers still delays the messages behind it.
