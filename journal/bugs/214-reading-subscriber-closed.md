# Bug 214: stalled subscribers got a reading one closed

- **Found by** an independent model that tested clients.
- **Symptom.** Beside 60 stalled subscribers, one with at most four unread messages of 4 KB was closed, while most of the others stayed connected.
- **Cause.** At half of the client memory, the node closed whichever subscriber needed memory next.
- **Fix.** A connection within its equal share of that half may use the reserve up to five eighths.
- **Test.** `PubSubTest.keepsASmallBacklogWhileOtherClientsHoldHalfOfTheMemory`
- **Cost.** Small backlogs compete with large commands for that reserve.
