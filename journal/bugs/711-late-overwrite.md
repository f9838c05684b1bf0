# Bug 711: a failed `lost-writes apply --overwrite` could replace a later write

- **Found by** a review, as [bug 440](440-cancelled-overwrite.md), which had become a stated limit.
- **Cause.** An overwrite was unconditional, and its page could stay on a stalled link after the command had ended. The sender also continues for up to 5 s without its caller.
- **Fix.** Each page carries the position that the site had when the command began, and the source replaces no key that has changed after it. A partition starts the command only under its caller's lease, so that position precedes the failure.
  It also matches the statement that [`--overwrite` prints](609-expiry-listed-as-lost-write.md), apart from the moment between the two requests.
- **The trade-off.** The earlier attempt was dropped because a key that is written more often than once per round trip stays a conflict. That is now accepted: such an overwrite erases acknowledged writes that no operator can have seen,
  or is replaced at once. The key stays listed, and the command succeeds once its writers pause. Blocking those writers at the source would stall clients for a round trip per page, and still erase those writes.
- **Tests.** In `CancelledApplyTest`, `cancelledApplyKeepsALaterWrite` and `overwriteKeepsAWriteThatFollowsItsStartUntilItIsRepeated` failed. The test of a busy key now expects the conflict, and then the success.
- **Cost.** One field in `Restore`, sent from `cluster_version` 2. An absent key also stays a conflict if its partition purges over 1,024 newer deletes during the command.

## Writes without a version

- **Found by** an independent model that tested this fix: a cancelled overwrite still undid a later `DEL` of an absent key.
- **Fix.** The row of such a write in `MissedRemovals` now holds the source's time, and the page carries the time of the last mark before the command. A position would not do: on an idle partition it is equal before and after the write.
- **Test.** `CancelledApplyTest.cancelledOverwriteKeepsALaterDeleteOfAnAbsentKey` failed in both cases.
- **What remains.** This order relies on the clocks of the source's nodes if its leader changes while the page is under way.
