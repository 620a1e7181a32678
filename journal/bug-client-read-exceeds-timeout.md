# A silent leader delayed reads that a worker had answered

**Found by** an independent test of the clients and connectors.

**How it showed.** With the leader paused, reads with a timeout of 300 ms took 1,030 ms (`client-read-exceeds-timeout`).

**Cause.** After a redirect, the reading thread fetched the routes, with a timeout of its own for each coordinator.

**Fix.** The routes are fetched on another thread. A read waits for them only if it has none or has failed, and within its timeout.

**Cost.** One virtual thread for each fetch.

**Test.** `StateClientTest`.
