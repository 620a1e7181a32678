# Rows that were lost with their commit record became visible twice

**Found by** the work on [the publication rule](kafka-publication-rule.md), and reproduced by the independent test of leads.

**Symptom.** A consumer read 100 rows. A power loss took them with their commit record, before the job had recorded them as published. The job wrote them again.

**Cause.** The topics were not synced, so the logs had no trace of the commit.

**Fix, cost and tests.** [All output topics are synced](bug-K4-lost-marker-then-retention.md). The reproduction was adapted in the same way.
