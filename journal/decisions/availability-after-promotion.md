# The availability checker and the wait for offers

Adoption was removed in 0.4.0; see [copy, then fork](copy-then-fork.md).

Seeds 866 and 4047 of 6,000 failed `AvailableSource` at `1778d92`. It allowed 7 s without writes after a takeover command, and then
an outage of 2 s. In both seeds the epoch began late, 6.5 s and 3.1 s after the command, and the partition then waited for a silent
sink. That wait of up to 6 s is the accepted cost of [bug 39](../bugs/039-promotion-expires-keys.md).

The checker now starts its 5 s of recovery also when a partition enters its epoch, and ends that period with the first acknowledged
write. A wait of more than 7 s still fails. A raised epoch has no such wait and gets no such period, as an independent review required.
