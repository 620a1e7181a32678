# An outage of the store filled the heap

**Found by** an independent test of limits.

**How it showed.** With 192 stores in 128 MiB, a worker ended with `OutOfMemoryError` after 4 minutes without S3.

**Cause.** Each try of an upload has a new name, and `ObjectTracker` kept all of them for the next acknowledgement, which the outage prevented.

**Fix.** It keeps at most 10,000 names of failed tries between two acknowledgements, and every confirmed one. The leader's periodic listing finds what other tries have left.

**Cost.** Such an object can stay for an hour.

**Test.** `ObjectTrackerTest`.
