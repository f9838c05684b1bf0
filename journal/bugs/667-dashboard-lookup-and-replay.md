# Bug 667, the rest: a busy key is "absent", and a replay is called a fullsync

Found by an independent model that tested the dashboard.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A name from the busiest keys, pasted into the lookup, was "absent" and "equal at all sites". | The list escapes bytes as `\xNN` and collapsed spaces; the lookup took its text literally. | The lookup decodes exactly the escapes that the list can produce, and the list keeps spaces. | `DashboardTest.looksUpABusyKeyByItsListedName` |
| For some seconds of a replay, `status` showed a fullsync at up to 83%. | A partition whose session waits behind a full link does not know its gap, and was assumed to have one. | The source decides by its queue and the last acknowledgement. At a sink, such a partition follows those that have started. | `CatchUpProgressTest.replayIsNeverReportedAsAFullsync`, seen failing at both ends |
| On a node without a majority, the lookup blamed all sites. | It had one text for every missing answer. | It names the node. | `DashboardTest.tellsFaultsOfOtherNodesFromItsOwn` |
| A former source showed its takeover as current, and a final window had no explanation. | | The card says "Earlier takeover", and that the window is an upper bound. | The second only |

**Unchanged.** A lookup still takes 15 s if one site does not answer, because an answer can wait that long behind a full link. The lag at the two ends can differ late in a replay; both are upper bounds.
`headwater key` takes its argument literally, and has `--base64` for other bytes.
