# The sink's writers blocked a successor, and deadlocked with ALTER TABLE

**Found by** an independent test of sinks.

**How it showed.** `sinks/postgres-writers-of-paused-worker-block-successor`: no output while a paused worker held 64 connections.
`sinks/postgres-writers-deadlock-with-alter-table`: the table was blocked for 20 s.

**Cause.** A successor ended only the main connection, and needed all of its own. The main connection held the table's lock while it waited for writers, which the server cannot see.

**Fix.** Writers carry their session's name, and end with it. A session that is refused a connection continues with half of those that it has. Each batch locks and checks the table on its own connection.

**Cost.** Six more round trips for each batch of up to 4 MiB. A user's transaction that locks a view's table and then an append table can still wait 20 s.

**Test.** `PostgresLayoutsTest.endsAllConnectionsOfPreviousSession`, `publishesWithFewerConnectionsThanWriters`, `commitsWhileAlterTableWaits`.
