# After a restore of ZooKeeper, the output refused the job's epoch without end

**Found by** the developers, and shown on real processes by an independent test.

**How it showed.** The job stayed `running` with `Epoch 2 cannot open weir_progress, which a later epoch has opened`.

**Cause.** The restored record had lost epochs that had opened the output. The refusal was retried in the same epoch.

**Fix.** The publisher already checks that a refused epoch is current, and that the output is not ahead. After five such refusals in a row, the job now restarts. The epoch grows by 2, 4, 8 and so on, up to 1,024 at a time,
until a publication succeeds. That needs nothing from the sink, so it covers all of them.

**Cost.** Epoch numbers can have gaps.

**Test.** `JobProgressTest.beginsEpochAboveTheOneThatHasOpenedTheOutput`.
