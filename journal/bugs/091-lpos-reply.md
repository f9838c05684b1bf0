# Bug 91: `LPOS COUNT 0` exceeded the reply limit

- **Found by** an independent model that tested commands.
- **Symptom.** One client received 79 MB, and eight ended the node.
- **Cause.** Integers and lines were neither limited nor announced, and the matches were collected in an array.
- **Fix.** Every write to a reply is limited and announced. The matches take one bit per element.
- **Test.** `RequestCostTest.integersCountTowardTheReplyLimitAndTheLargeAllocations`
- **Cost.** Not measured separately.
