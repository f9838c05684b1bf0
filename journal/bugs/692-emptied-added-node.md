# Bug 692: an emptied node never found its site after all nodes of its file had left

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** After the three initial nodes were replaced, a new node that lost its disk stayed `unreachable`.
- **Cause.** The metadata leader sends its address to silent members, but a node without a document ignored it.
- **Fix.** A node with `node.id` follows that address. It never creates a site, and it checks its name and identifier in the first document.
- **Test.** `MembershipTest.emptiedAddedNodeFindsItsSiteAfterAllNodesOfItsFileHaveLeft`, seen failing. No cost.
