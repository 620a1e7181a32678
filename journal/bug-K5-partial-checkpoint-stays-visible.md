# A continuation could not complete a partly visible checkpoint

**Found by** the work on [partial aborts](kafka-partial-aborts.md), and reproduced by the independent test of leads.

**Symptom.** Kafka committed a commit record and 61 of its 100 rows. A job that was to continue from it in another cluster was refused with "Kafka has lost published rows", although the snapshot store had them.

**Cause.** The continuation only checked the old output.

**Fix.** If the check fails, and the output's last commit record is that of the chosen manifest, `OutputRepair` opens a session on the old output and passes it the manifest's staged rows.
The sink writes what is missing, as in a recovery, and the check then runs again.

If Kafka has aborted the commit record and committed some rows, the continuation is still refused. A manifest does not name the checkpoint before it, so publishing it could skip one.

**Cost.** Such a submission reads and writes the missing rows on one thread.

**Test.** `OutputRepairTest`.
