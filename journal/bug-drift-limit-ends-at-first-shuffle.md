# The drift limit applied only between sources that shared their first shuffle

**Found by** the independent test of file input.

**How it showed.** Two sources met in one function, and the faster passed another keyed function first. It led by 19,326 minutes instead of 10. Rows were right, but state grew with the backlog.

**Cause.** A source read only the pace of the shuffles to which it wrote.

**Fix.** A source reads the pace of every shuffle that leads to a function which it feeds (`Exchange.createPaceSupplier`). Each worker already had those values.
Only sources set a pace, and the lowest partition with a backlog is never paused, so no graph can deadlock.

**Rejected.** Forwarding the pace through keyed tasks would delay it by their queues and flush periods.

**Cost.** Such a source now waits for the other's backlog, as the promise says. No message or format has changed.

**Test.** `HeldWatermarkTest.pausesSourceThatIsAheadOfABacklogOfTheSameFunction`.
