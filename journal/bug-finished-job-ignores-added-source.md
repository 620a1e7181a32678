# A finished job accepted a new source and never read it

**Found by** the independent test of the operator's tools.

**How it showed.** `weir run --upgrade` exited with 0, and published none of the new source's rows. 6e56040 has it too.

**Cause.** Only a source that fed a saved function was refused, and a finished job stays finished.

**Fix.** Each new stream source of a finished job is refused.

**Cost.** None.

**Test.** `SecondSourceTest.refusesToAddASourceToAFinishedJob`.
