# Bug 61: a message of a transaction or script overtook earlier commands

- **Found by** an independent model that tested clients.
- **Symptom.** A subscriber got the second message first, and then read the old value.
- **Cause.** Messages were published in the order in which requests completed.
- **Fix.** They are published in request order, as the replies are written.
- **Test.** `PubSubTest.publishesTheMessagesOfTransactionsInRequestOrder`
- **Cost.** A message waits for the connection's earlier requests on other slots.
