# The Lua sandbox

Libraries' locks and rate limiters are Lua 5.1 scripts. A script runs on a partition's thread, so it must end, stay small, and never stop the node.

## Interpreter

| Option | Result |
|---|---|
| LuaJ 3.0.1, in Java | Not built. It is Lua 5.2, is no longer released, and cannot count a script's memory. |
| Cobalt, a maintained fork | Not found on Maven Central. |
| LuaJava's JNI binding | Not built. It exists to expose Java classes to Lua, and limits need a custom allocator and an asynchronous hook. |
| **LuaJava's build of Lua 5.1.5, through the foreign function API** | Chosen. It is the interpreter that Valkey embeds, so numbers and messages agree. The cost is C code in the node. |

A Lua error is a `longjmp`, which must not cross a Java frame. A failing Java function stores its error and enables a return hook,
which raises it. The same hook aborts a script.

## Limits

| Problem | Decision |
|---|---|
| A hook every N instructions bounds no time: one comparison can read 16 MiB. | A watchdog thread enables the hook. Scripts pay nothing until then. |
| `pcall` can catch the abort, and an `xpcall` handler runs with hooks off. | The hook stays on and the allocator refuses everything. `xpcall` calls its handler after unwinding. |
| Pattern matching in C is exponential, recursive and cannot be interrupted. | It is written in Java, and compared with Valkey on 5,000 random patterns. |
| Compiling a chain of `or` is quadratic. | The source is read in chunks of 1 KiB, by a Lua function, where the hook runs. |
| `string.rep("")`, `table.sort`, `insert` and `remove` loop in C. | Wrappers. We guessed that `insert` at position -2^31 would allocate and so be stopped; it ran for over 30 s. |
| Lua 5.1.5 lacks Valkey's patches for the vararg stack, `unpack` and the parser. | The allocator pads the stack; `unpack` checks its indexes; the collector is stopped during compilation, and scripts load no code. |
| Valkey's nesting limit of 1,000 overflowed a Java stack of 1 MiB. | The limit is 100, and a test reaches all depth limits together in half of a stack. |

## Isolation

A new state for each script costs 390 to 480 µs of CPU time. A reused one costs 1.4 µs for `return 1`, and 3 µs with three calls of a stub command.
So states are reused, and scripts see shared tables through empty proxies. Wrapping each function that writes raw would be a list to keep complete;
instead, a state is closed if any proxy is not empty afterwards. A node's first script takes 0.3 s to link the library's functions.

388,000 random mutations of the comparison test's scripts, on three threads with `MALLOC_PERTURB_`, produced only results and error replies.

## Partitions

Redisson's scripts build key names that are not in `KEYS`, so a script may access its whole slot. A read-only script therefore
waits for the applied state and takes a snapshot, which also keeps it off the event loops. A batch or a log entry ends after 10 ms of scripts.
Other commands pay for this with a few tests of one flag.

At first a slow script stalled every partition of its thread for up to 1 s. Running all scripts on the read pool would add two handoffs to
each. Instead the watchdog abandons a run at its second check, and the operation is repeated as a large one. If a key that it read
has changed meanwhile, as by expiry, it runs once more on the partition's thread, to its end; deferring it again could starve it.
