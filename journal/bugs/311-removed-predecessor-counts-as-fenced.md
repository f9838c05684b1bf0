# Bug 311: a predecessor that a rival had removed counted as fenced

- **Found by** the extended simulation, seed 300000809 at 32d7739.
- **Symptom.** A cut-off sink is promoted and removes the source. The other sink hears of that removal, and is promoted too. Its window was final and ended at the promotion, while the former source still acknowledged writes.
- **Cause.** A sink ignores the removal of its source only while it follows that source. At the promotion the site left the directive, and so was not awaited.
- **Fix.** A promotion always awaits the source that it replaces. A restore still does not await the unconfigured source of its backup.
- **Test.** `SinkMembershipTest.windowAwaitsAPredecessorThatARivalHasRemoved`: "[sourceFenced] Expecting value to be false but was true". The seed passes with this change alone.
