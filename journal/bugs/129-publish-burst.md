# Bug 129: a burst of messages to many subscribers stalled every node

- **Found by** an independent model that tested clients.
- **Symptom.** 10,000 messages to 3,000 subscribers per node delayed writes by up to 5.5 s and caused elections.
- **Cause.** The fan-out ran on an event loop, and admission counted only the request's bytes.
- **Fix.** Receivers count as work, so a message with more than about 60 moves to the broker's thread. A publisher may pipeline such messages: when it waited for each, every message cost one write per socket, and the burst took over 400 s.
- **Test.** `RequestCostTest.messageWhoseCopiesExceedTheClientMemoryReachesAllSubscribersOffTheEventLoop`
- **Cost.** Two thread handoffs for such a message.
