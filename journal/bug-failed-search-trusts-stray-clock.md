# One closed connection made an old job trust a stray clock

**Found by** the independent test of the search for first records.

**How it showed.** A connection closed during the first resume of old state. The job did not halt at the stray record, and two alarms were missing.

**Cause.** The search ignored an I/O failure if the source was reachable afterwards.

**Fix.** It is tried three times.

**Cost.** A search that always fails takes three times as long. Three such failures in a row still leave the clock trusted.

**Test.** `kafka/failed-search-trusts-stray-clock`, on real processes.
