# Bug 202: a command exited with 0 although its output was lost

- **Found by** an independent model that followed the runbooks.
- **Symptom.** On a full disk, `lost-writes list --json >file` saved nothing and exited with 0. The next step discarded the only copy.
- **Cause.** `System.out` swallows write errors.
- **Fix.** Every command checks it before it exits.
- **Test.** `MainTest.failsIfItsOutputCannotBeWritten`
- **Cost.** A command whose reader closes the pipe early exits with 1.
