# Bug 613: the recipes destroyed items, and accepted a logged-out token

- **Found by** an independent model that tried the product as a new user. Another had duplicated 75 items by acting on a former source's `not owned`.

| Symptom | Cause | Fix |
|---|---|---|
| An exchange emptied both inventories. | Sender and receiver shared one record name. | Records name their direction, and the receiver's its sender. |
| A second copy of an item vanished. | Inventories were sets. | They are hashes of counts. |
| A cut-off former source answered `not owned` or `too little gold`, and a repetition could then succeed. | A refusal wrote nothing, so it needed no sink and was not remembered. | The synchronous record stores every result. |
| An exchange had no rule for a refused side. | | Results are final, so any server returns the other item. |
| A failover undid a logout or a score. | Their keys were asynchronous. | The page configures them as synchronous. |

- **Test.** `RecipeConservationTest` takes the scripts, key names and settings from the page. It sends 240 random operations and their repetitions to random sites, beside two crashes, a cut and a promotion,
  and requires equal replies to all repetitions and exact balances. `RecipesTest` runs the page as printed.
- **Cost.** A refusal takes a round trip to a sink and a record. Logins, logouts and scores are refused while no sink is reachable.
