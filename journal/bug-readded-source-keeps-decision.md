# A source that is added again keeps the clock jump decisions of its earlier location

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** A valid record at the rejected offset of another topic was rejected.

**Cause.** A decision names only a source, a partition and an offset. After a checkpoint without the source, [its location](bug-relocated-source-keeps-rejection.md) is no longer stored.

**Open.** No fix was tried. A checkpoint without the source should end its decisions.

**Test.** `kafka/readded-source-keeps-decision` in `system-tests/known-issues`.
