# A start from a savepoint dropped the rejection of an unread record

**Found by** an independent test of the operator's tools (`savepoint-start-drops-pending-rejection`).

**How it showed.** A job rejected a record that it had not read at its savepoint. A job from that savepoint omitted the decision, was accepted, and billed the record.

**Cause.** Only added rejections were compared with the savepoint's.

**Fix.** A job that continues a savepoint's input must have a decision on each such record; `=accept` processes it. `weir restore` copies these decisions by itself, and is not checked.

**Cost.** One more refusal. A savepoint before manifest version 5 has no decisions to compare.

**Test.** `BackupTest.refusesStartFromSavepointThatOmitsTheRejectionOfAnUnreadRecord`.
