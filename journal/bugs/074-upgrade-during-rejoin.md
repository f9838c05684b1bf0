# Bug 74: after an upgrade during a rejoin, `apply` applied nothing

- **Found by** an independent model that tested upgrades.
- **Symptom.** All 600 lost writes counted as changed.
- **Cause.** Release 0.1.0 kept no copy of the former source's history, so the export took the source's as its own and stored a fork above all positions.
- **Fix.** `LostWriteExporter.findOwnHistory` rebuilds that history. Such a fork from 0.2.0 is read as unknown.
- **Test.** `LostWriteExporterTest`
- **Cost.** None.
