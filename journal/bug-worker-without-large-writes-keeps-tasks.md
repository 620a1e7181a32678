# A worker that could not send large requests to its sink stopped all output

**Found by** the independent test of the Kafka connectors. The search for the same mistake found it in the PostgreSQL sink.

**How it showed.** Packets above 1,400 bytes from one of two workers to Kafka or PostgreSQL were dropped. The job published nothing for the whole fault.

**Cause.** The probes of both sinks sent only small requests.

**Fix.** They follow [the rule of the source's probe](bug-worker-without-large-fetches-keeps-tasks.md). The Kafka sink pads its request to each leader and to the transaction coordinator with 10 KiB.
The PostgreSQL sink reads the commit record and each table's columns, as a session does, and sends a `SELECT` with a comment of 10 KiB.
With the packet filter, the rows were published after 49 s for Kafka and 114 s for PostgreSQL, of which the first write took 30 s and 100 s to fail.
The same fault between Kafka and both workers caused no recovery, nor did a saturated link of 1 Mbit/s or 250 kbit/s from one.

The close of a stalled connection does not reach the server, so each failed probe would keep a PostgreSQL backend. The probe therefore sets `idle_session_timeout` to 5 s, which needs PostgreSQL 14.
The job had at most three backends in four samples while the worker was excluded.

**Cost.** Each probe sends 10 KiB to each server, gets 9 to 16 KB from each broker, and runs one more query for each table. A broker keeps the connection of a stalled probe until its own idle timeout.

**Test.** `SlowLinkOutputTest.probeRequiresLargeRequestsAndResponses` and `PostgresProbeTest`.
