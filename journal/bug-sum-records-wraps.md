# `sumRecords` wrapped on overflow

**Found by** an independent test of defaults.

**How it showed.** `defaults/sum-records-wraps`: 20 amounts of 10^18 gave 1553255926290448384.

**Cause.** `SummationOperator` added with `+=`.

**Fix.** It emits the partial sum before an overflow, and starts another. Any subset of a group is a valid result, so no halt is needed.

**Cost.** One predictable branch for each record; not measured.

**Test.** `SummationTest`, which now compares exact sums of values over the whole range. It had compared wrapped sums.
