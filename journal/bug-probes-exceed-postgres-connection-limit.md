# Probes of a slow PostgreSQL write competed for one connection

**Found by** the independent test of [the probes of slow writes](bug-slow-kafka-link-keeps-tasks.md), of which it was a regression.

**How it showed.** With two workers and a role with `CONNECTION LIMIT 2`, a write of 60 s was rolled back twice without any fault.

**Cause.** The writer became a suspect after 10 s. Its probe and the control's raced for the one free connection, and three lost races excluded it.

**Fix.** [Only a writer that reports a low rate](bug-saturated-link-excludes-healthy-writer.md) is a suspect. The PostgreSQL sink reports none, because a slow statement says nothing about the link. No connection was then refused.

**Rejected.** Counting SQLSTATE 53300 as a pass: the probes could still take the connection that checks a slow statement.

**Cost.** A worker whose link to PostgreSQL is very slow, but delivers, keeps its tasks.

**Test.** `system-tests/known-issues/stores/probes-exceed-postgres-connection-limit/verify`, and `SaturatedLinkTest` without a rate.
