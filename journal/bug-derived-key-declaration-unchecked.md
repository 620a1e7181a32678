# A false `writeUpsertsByDerivedKey` left stale rows

**Found by** a review of the manual, and an independent test of defaults.

**How it showed.** `defaults/derived-key-declaration-unchecked`: several tasks wrote one upsert key, and 16 of 20 rows were stale.

**Cause.** The call declared that the key columns determine the function's key, and nothing checked that.

**Fix.** The call now shuffles by the key columns, so the rows are right whether or not the declaration is. Change streams, whose key columns are right by construction, keep the direct path. A job that an earlier release started is prepared again at its first attempt, which adds the shuffle.

| Option | Why not |
| --- | --- |
| Take a function from the row to the key, and compare | Breaks every caller, and a job that errs in the declaration then halts where it could be right |
| Detect two function keys with one upsert key | A task sees only its own keys |

**Cost.** A shuffle for these rows, and their function's checkpoint callbacks are no longer read-only. Nexmark 15 to 17 use the call; not measured.

**Test.** `UpsertKeyTest.doesNotTrustAFalseDeclarationOfADerivedKey` and `AddedShuffleTest`.
