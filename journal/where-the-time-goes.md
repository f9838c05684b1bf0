# Where the time goes

## The question

Does a node hold the target's load through a 20-minute cut, with five replicas, sinks and data five times its memory, and what limits its
catch-up in each recovery mode? One machine with 32 cores cannot run 15 such nodes, so each gets its own.
