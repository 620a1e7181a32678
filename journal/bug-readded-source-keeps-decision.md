# A source that is added again keeps the clock jump decisions of its earlier location

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** A valid record at the rejected offset of another topic was rejected.

**Cause.** A decision names only a source, a partition and an offset. After a checkpoint without the source, [its location](bug-relocated-source-keeps-rejection.md) is no longer stored.

**Fix.** A source that no manifest has is refused while a saved decision rejects a record under its name.

**Cost.** The earlier location is unknown, so a return to it is refused too. To keep the rejection there, the source needs another name.

**Test.** `JobVersionTest.refusesToRetainTheRejectionOfASourceThatIsAddedAgain`.
