# Health requests delayed all output

**Found by** a review of the code, and an independent test of defaults.

**How it showed.** `defaults/health-requests-delay-output`: 900 connections without a token left fewer than 10 of 30 publications.

**Cause.** Each request built the whole status in the event loop of the leader.

**Fix.** Concurrent requests share one status, and a pause follows each build: 100 ms for the health routes, and 20 ms for the routes with a token (`SharedStatus`). A volatile flag would be cheaper, but would report a blocked event loop as healthy. A cache would let a command read a status from before its own effect.

**Cost.** A request that closely follows another waits for the pause.

**Test.** `SharedStatusTest`.
