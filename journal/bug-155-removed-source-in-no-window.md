# Bug 155: the lost write of a removed former source was in no window

- **Found by** an independent model that tested takeover.
- **Symptom.** After a failover, `sink remove` of the former source, a switchover and `sink add`, the report still said `lossless`.
- **Cause.** A change of epoch dropped removed sites from the unfenced sources.
- **Fix.** Each partition keeps the time from which a former source may have written alone, also after its removal. If the site returns with writes that the history lacks, the window grows to cover them. Keeping the site unfenced instead would leave every later window provisional after a site is lost for good.
- **Test.** `SinkMembershipTest.windowCoversARemovedSourceThatReturnsAfterASwitchover`
- **Limit.** A source that joined after the removal does not know that time. `lost-writes list` still has the writes.
