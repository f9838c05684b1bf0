# Bug 321: `lost-writes apply` continued after its node had crashed

- **Found by** a review while `EndedCommandNeverActs` was extended to `lost-writes apply` and to the commands for sinks and nodes.
- **Symptom.** The command waited for a link, and its node crashed. When the link returned 6 s later, `--overwrite` replaced a write that a client had just made.
- **Cause.** The lease limited only the start of the work at each partition's leader.
- **Fix.** A node cancels the work once the caller has sent no request for 5 s. A caller that was only paused starts it again.
- **Test.** `LateRequestTest.applyDoesNotResumeAfterItsNodeHasCrashed`. Before the fix, the source repeated the lost write.
- **Cost.** After a crash of its node, the command must be repeated.
