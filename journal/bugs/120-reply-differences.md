# Bug 120: eleven undocumented differences from Valkey

- **Found by** an independent model that tested clients.
- **Symptom.** Other replies for: large integer keys in `cjson`; rounding in `ZINTER`; `RPOPLPUSH` of a large element onto its own list; a score bound beyond a double; `SCAN TYPE stream`; `rawset` and `rawget` on `_G`; a second `TIME` in a script; a distant `table.insert`; a pattern of 250 quantifiers; `[[` in a long string.
- **Cause.** Each had its own, in the command or library function.
- **Fix.** All eleven inputs now get Valkey's reply. `LongBrackets` rewrites the source, because the Lua build refuses nested brackets. Patterns still have a limit, now 500 instead of 200 and in the manual, because the matcher recurses on the thread's stack.
- **Test.** `ValkeyDifferentialTest.repliesToScriptAsValkeyDoes`; `ScriptDifferentialTest`
- **Cost.** A union or intersection of three or more sorted sets reads each input twice.
