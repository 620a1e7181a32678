# The manual omitted the limit of 100 savepoints

Found by the independent test of the core.

**How it showed.** The 101st `weir savepoint` was refused, and the manual named only the limit of about 4,900.

**Cause.** The larger limit applies to stops and upgrades alone.

**Fix.** The manual names both.

**Cost.** None.

**Test.** None, since no code changed.
