# A recreated output topic went unnoticed once the job's rows had grown it back

**Found by** the independent test of outputs.

**Symptom.** A stream's topic was deleted and created again between two commits. The job committed on, with 1,000 of its 1,100 rows in the topic.

**Cause.** Positions had only an offset and a leader epoch, and both start again in a new topic. The job's own aborted rows raised the end above the recorded one.

**Fix.** Each commit record has `topic_ids`. They are compared when a session opens, and at a commit unless every partition has its previous leader and has grown by exactly its rows.
A recorded partition that the topic lacks, and a leader epoch below the recorded one, count as losses too. A topic that never had a record may be recreated.

**Cost.** About 50 bytes for each topic in a commit record. Readers ignore unknown fields, so its `format_version` stays 1. The first commit of this release adds the ids to an existing output.

**Tests.** `ReplacedLogTest.haltsOnRecreatedTopicThatItsOwnRowsHaveGrownBack` and `continuesOnRecreatedTopicThatHadNoRows`.
