# A restart waited for dead Kafka connections

**Found by** a tester, on real processes, before any release had [kept connections](kept-connections.md).

**Symptom.** A proxy dropped all packets of the open connections, as after the failover of a NAT, and accepted new ones. A recovery or a resume within 15 s then published after 11.7 and 21.9 s, instead of 0.6 and 2.5 s. No row was wrong.

**Cause.** Each kept client waited for the whole timeout of its first request, one client after another.

**Fix.** The first request on a connection of an earlier user fails after 1 to 2 s without progress, and its retry opens a new one. A write follows a query, because its own timeouts set the batch size. So a dead connection still costs that time for each client, and a broker that is as slow costs one more connection.

**Test.** `KeptConnectionTest.replacesKeptConnectionThatDoesNotAnswer`.
