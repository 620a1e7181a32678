# The simulator exempts overloaded seeds from two checks

**Found by** a review of the history. This check is by a developer who wrote none of the changes.

**Symptom.** The lag check and the progress deadline were relaxed for every seed with a small memory budget.

**Cause.** Both demanded a rate that the simulated store and sink cannot give. Under overload, P4 lets a job slow down.

**Verdict.** [An earlier review](review.md#the-simulators-two-overload-exemptions) measured the original checks and narrowed the exemptions. This check read `Scenario` against it, and did not repeat the measurements.

- The deadline is extended only for a heavy load with a small budget. Such a job must publish more input every 30 s, with no recovery, and must still complete.
- The lag check is also waived for a period in which a small budget caused a remote read every 4 ms. `SimulationTest` requires that lag checks without a waiver occur.
- Neither exemption affects a check of rows.

The exemptions stay. They are looser than the original checks, whose expectation was wrong.

## Measured again

After the fixes for [backlogs](bug-backlog-read-in-sequence.md) and due timers, both exemptions were removed in a copy.

| Seeds | Failures |
| --- | --- |
| 800 without faults, 30% of them heavy and 60% with a small budget | 21 lag checks, all heavy. Nine had a large budget and at most 45 KB for staged output, which no exemption covers |
| 400 with faults, all heavy with a small budget | 2 deadlines. Both jobs were still catching up |

So the exemptions stay, and so does the failure of about one seed in 1,000 with little room for staged output. A floor for the size of a spilled block might end that, but the seeds would then no longer test spills.
