# Bug 232: a `*STORE` with an empty result overrides an awaited sink's value

- **Found by** an independent model that tested adoption.
- **Symptom.** On a key that the promoted site lacks, the command deletes the value that a sink offers later. That value is listed, but the manual says that it wins.
- **Open;** the cause was not examined, and no test shows it.
