# A listing of the output missed its newest checkpoint

**Symptom.** While a consumer moved older checkpoint directories away, a read of the last commit could find none, or report that the newest was removed.

**Cause.** A listing is no snapshot. One that overlaps a commit can miss both the new directory and the previous one, which the consumer may move from then on.

**Fix.** A listing that lacks the marked checkpoint is repeated if the commit marker has changed meanwhile. Repeating it after every change was rejected: in a directory of millions of entries, each listing may overlap a commit.

**Test.** `DirectorySinkTest.readsLastCommitWhileConsumerMovesOlderCheckpoints`.
