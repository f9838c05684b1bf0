# Bug 19: Lua 5.1.5 lacks Valkey's security patches

- **Found by** reasoning in [scripts.md](../decisions/scripts.md). No failure was ever observed.
- **Method.** Each Lua fix of Valkey, and of Redis before the fork, was compared with the `script` package and `sandbox.lua`.
  The sources were release notes and pull requests up to Valkey 9.1.1, and Valkey's `deps/README.md`. Rows marked * rest on
  the reviewing model's recollection of the patch, because no source that was consulted describes it in full.
- **Result.** No script reaches any of these faults, so no code changed. Guards without a test got one; those tests passed at once.

Tests are in `ScriptTest`, except "compared", which is `ScriptDifferentialTest`.

| Fix | Fault | Why no script reaches it | Test |
|---|---|---|---|
| CVE-2014-5461 | The stack check omits a vararg function's fixed parameters. | The C code has the fault; `LuaHeap` pads the stack. | `callsVarargFunctionWithManyParameters` |
| CVE-2015-4335 | Bytecode is loaded. | A space precedes the source, and there is no loader or `string.dump`. | `exposesNoFileProcessOrLoader` |
| CVE-2015-8080*, CVE-2020-14147 | A size in a `struct` format overflows. | Java, with a checked count. | `discardsWritesOfFailedScript` |
| CVE-2018-11218* | `cmsgpack.pack` overruns the stack with many arguments. | Java, which reserves slots for each value. | `handlesBoundaryInput` |
| CVE-2018-11219* | The offset of `struct.unpack` overflows. | Java; the offset is clamped, and reads are bounds-checked. | `discardsWritesOfFailedScript` |
| CVE-2021-32626* | Converting nested values overruns the Lua stack. | `Execution.startValue` reserves slots, and nesting ends at 100. | `discardsWritesOfFailedScript` |
| CVE-2021-32672* | The debugger reads beyond a request. | There is no debugger. | |
| CVE-2022-24735, CVE-2022-24736 | A script changes the environment of later scripts. | Read-only proxies; a state is closed after a raw write. | `leavesNoStateForNextScript` |
| Redis issue 11030 | A result's metamethod raises an unprotected error. | Results are read raw. | `callsNoMetamethodOfResult` |
| CVE-2022-24834 | Sizes in `cjson` and `cmsgpack` overflow. | Java, with output of at most 32 MiB. | `discardsWritesOfFailedScript` |
| CVE-2022-36021, CVE-2024-31228 | Glob patterns take exponential time or recurse. | `GlobPattern` is iterative, and its work counts toward the time limit. | |
| CVE-2024-31449 | The width of `bit.tohex` overflows when negated. | Java, with a `long`. | Compared |
| CVE-2024-46981 | Closing a state frees userdata that finalizers still use. | Without `newproxy`, a script has no userdata and no finalizer. | `exposesNoFileProcessOrLoader`, `handlesBoundaryInput` |
| CVE-2025-46817 | The result count of `unpack` overflows, and so does a table index*. | The C code has the fault; a wrapper refuses indexes from 2^30. The lowest table index wraps to one outside the array part. | `discardsWritesOfFailedScript`, `handlesBoundaryInput` |
| CVE-2025-46818* | The metatables of basic types, `getfenv` and `setfenv` reach other users' scripts. | The string metatable is hidden, other types have none, and those functions are absent. | `handlesBoundaryInput`, `exposesNoFileProcessOrLoader` |
| CVE-2025-46819* | The level of a long bracket overflows an `int`. | That takes about 2 GiB of source; the limit is 1 MiB. | `evictsLeastRecentlyUsedScripts` |
| CVE-2025-49844 | The parser's chunk name is collected. | The C code has the fault; the collector is stopped during compilation, `sandbox.lua` holds the name, and scripts load no code. | `exposesNoFileProcessOrLoader`, for the last |
| CVE-2025-67733 | A line break in an error injects a reply. | `ReplyWriter` replaces line breaks. | `replacesLineBreaksInErrorsAndStatuses` |
| CVE-2026-23631 | A full sync frees the engine under a yielding script. | Scripts do not yield, and a state is closed only while it runs none. | |

The interpreter is still C code inside the node, and any user may run `EVAL_RO`. A later fix in Valkey's `deps/lua` needs a row here.
