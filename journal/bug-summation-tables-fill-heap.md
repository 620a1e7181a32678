# The tables of `sumRecords` were outside the heap budget

**Found by** the independent test of state and the API.

**How it showed.** 48 tasks each summed 25,000 distinct keys. A heap of 128 MiB ran out at every start.

**Cause.** A summation's table grew to 3 MiB in each task, whatever the budget.

**Fix.** A summation has a share like a combiner, and its table grows only as far as fits into it.

**Cost.** With a share below 3 MiB it flushes sooner and merges less, also in the meter job; not measured.

**Test.** `TaskBudgetTest.limitsTableOfSummationToItsShare`.
