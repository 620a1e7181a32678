# An event's name disconnected the workers

Found by the independent test of the core.

**How it showed.** After `countEvent` with half of an emoji in its name, another job restarted 45 times in 15 s.

**Cause.** The names are JSON keys in the heartbeat. Jackson writes an unpaired surrogate, or 50,000 characters, but does not read them.

**Fix.** The heartbeat has the first 1,000 characters, with `?` for an unpaired surrogate. A halt was rejected, because no row depends on the name.

**Cost.** Names that differ only after that share a count.

**Test.** `FaultyJobCodeTest.countsEventsWithAnyName`.
