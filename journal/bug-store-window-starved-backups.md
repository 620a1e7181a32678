# The store window starved and blocked backups

**Found by** an independent test of [the window](store-load.md), on real processes.

**How it showed.** Beside a job with an interval of 1 s, a backup never used more than two of six workers, on an idle store. With its directory hung on two of six workers, it copied nothing and blocked all later backups.

**Cause.** A group with two requests counted as no load, so the window did not grow, but a third copy needs 12 units. And the tries of an answered or hung request kept their part of the window for ever.

**Fix.** The window grows with any load. A request leaves it when it is answered, or 15 s after its latest try began. The first case now uses all six workers, and the second ends after 79 s.

**Cost.** On a store that needs over 15 s for each request, the load rises by one window in that time, up to 24 requests or one for each worker.

**Test.** `StoreWindowUseTest`.
