# The pace of a repair

## Problem

In the last `copy-set`, the catch-up took 329 s where the link needed 158.
