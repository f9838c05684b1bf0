# The full size beyond memory

**The questions:** do three sites of 40 nodes carry the full load with five times their memory in data, how long do they then take to catch up,
and do 32 nodes carry that load after the loss of a zone? One machine cannot offer that load, and 15 have neither 256 partitions nor 40 senders on one link.
