# Rolling upgrades

**Problem.** Every upgrade stopped each site once, and only a backup led back. The handshakes already carried a range of `cluster_version`, but nothing could raise a site's value, or act on it.

**Decision.** One value per site, in its metadata. `upgrade finalize` asks every node of every site for its highest value, and raises the source's if all agree. Sinks copy it from the source's reports.
So a value at any site implies that all sites supported it, and a format that crosses the link needs no second negotiation.

| Question | Choice | Rejected |
|---|---|---|
| Finalize per site? | Once, at the source | A sink can become the source, and its log entries reach the others. Each new format would have to check every site's value. |
| The value of an empty site | The build's lowest; `create` sets the highest | The highest everywhere, as before: a sink that was reinstalled with the new build would have refused the old source. |
| Whose report raises a site? | That of its source, or of any site with the same first epoch | Any site's: a site that was created by mistake would end the way back for all. Only the source's: a restored or emptied site that became the source stayed at the lowest value (seed 500001721; `restoredSourceTakesTheVersionOfItsSinks`, seen failing). |
| A node that goes back between the check and the commit | It stops when it learns the value, and needs the new build | Two phases, in which each node first stores a promise. They only turn one refusal into another. |
| Dead and evacuated nodes | Ignored, and refused by the handshake when they return | Waiting for them would block an upgrade during the loss of a zone. |
| Where a node records the value | Its stored metadata, which is read before any partition opens | `identity.json`, as first planned, would be a second copy. |

**Tests.** `node.RollingUpgradeTest` runs three simulated sites. `system.RollingUpgradeTest` compiles a second build, whose metadata log has another entry format from the next value on, and upgrades real processes under load.
The partitions receive the value in `SiteDirective`.
Every eleventh seed upgrades and downgrades nodes during its faults, and must finalize in the end; its two builds differ only in the versions that they offer.
`check --upgrade-to` upgrades after its other faults. As one of them it would not work: they start nodes with the checker's own release, which cannot run after `upgrade finalize`.
