# A continuation passed its check against a former location of the output

**Found by** the independent test of the operator's tools. A job's output had been copied to another disk at savepoint 7, and had grown to checkpoint
21 there. A continuation from checkpoint 7 was accepted, and repeated 5,414 rows.

**Cause.** `OldOutputCheck` accepted the first stored definition whose output ended at the checkpoint, whatever the others showed.

**Fix.** If the store has a later manifest, the check reads the outputs of all definitions, also of those with other streams, and refuses if one has a
later commit of the job. An output can move only between epochs. So if a later manifest also has a later epoch, an output that is unreachable or empty
refuses the continuation too.

**Cost.** That last refusal can be needless, for example after a resume with a mistyped output and a recovery that published nothing.
`--ignore-old-output` then continues.

**Test.** `ContinuationTest.refusesContinuationWhereOnlyAFormerLocationOfTheOutputEnds`.
