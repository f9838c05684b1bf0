# Bug 361: after an upgrade, later windows omitted a removed source

- **Found by** an independent model that tested upgrades.
- **Symptom.** A source is replaced under 0.2.0, and removed after the upgrade. The window of the next switchover was final, while the removed site still accepted writes.
- **Verdict.** That is now [the rule](bug-228-restore-forgets-removed-source.md) without an upgrade too. In the reproduction, the window of the takeover that awaited the site stays provisional after the upgrade and the removal, and so covers those writes.
