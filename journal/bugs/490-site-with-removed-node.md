# Bug 490: the manual could not create a site again after `node replace`

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** After an initial node was replaced, the site lost its disks. With all nodes emptied and the markers deleted, as the manual said,
  no site formed and `restore` failed. `status` had no outage.
- **Cause.** Empty nodes wait for every node in their file, which still listed the removed one. The manual omitted the change of the files.
  A node reported outages only for replicas that it had started.
- **Fix.** The manual's steps now list the current nodes in every file, also through `init`, and a node without a site reports what it waits for.
  `init` no longer repeats a node's name after an entry of `deployment.json` was deleted. The steps worked on real processes, up to a restore.
  Without the change of the files the nodes still wait.
- **Rejected, not built.** Skipping a silent node: it may hold the site's data, and the others would form a second site. Recording removals in the marker:
  the nodes must agree on the first membership, and their markers can differ or be lost with the machine.
- **Test.** `DataLossTest.emptiedSiteReportsItsReplacedNodeAndFormsOnceTheFilesListTheCurrentNodes` found no outage without the fix.
  `InitCommandTest.inventoryWithoutARemovedNodeListsTheCurrentNodesAndRepeatsNoName` failed on the repeated name.
- **Cost.** None.
- **Related.** "Empty all sites and restore each" omitted that the sinks come first. That order worked with two sites of real processes.
