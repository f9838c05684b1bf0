# Bug 514: a blocked pop outlived a switchover

- **Cause.** A waiting pop only reads until an element appears, and a sink serves reads. Consumers at the new source took each element before it saw one.
- **Fix.** Each periodic check, at most 500 ms apart, fails with `READONLY` at a sink that does not forward writes.
- **Test.** `BlockingCommandsTest.blockedPopFailsOnceItsSiteIsASink`
