# A windowed count with a small heap saturates a slow link

**Found by** a developer, with a script from the independent test of the combiner.

**How it showed.** The median lag was 24 s, where 6e56040 has 1.3 s. With a heap of 1 GiB, the script passes.

**Cause.** A combiner's table had one share of the job's heap limit, like each output and shuffle. That held 32,768 groups or fewer, so it overflowed before any of 40,000 keys repeated.

**Fix.** A combiner that overflows takes up to eight shares. The shares still add up to half of the limit, so the others shrink; they can spill, and a table cannot. The median lag is now 0.8 s.

**Cost.** Other buffers of such a job spill sooner. Keys that exceed the larger table, at most 65,536, are still not merged if they recur in turn.

**Test.** `TaskBudgetTest.mergesMoreGroupsThanFitIntoOneShare`; the case was `stores/group-limit-saturates-link`. It is not kept, because its limit on the lag at a million records/s depends on the load of the machine.
