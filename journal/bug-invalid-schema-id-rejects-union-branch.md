# An id in `invalid-schema-ids` rejected or blocked valid branches of a union

**Found by** the independent test of the input fixes.

**How it showed.** Without `schema-ids`, the id of a bad version of `Reading` made every `Reading` branch of a union invalid. An invalid id that the registry lacks blocked the partition without a limit.

**Cause.** The [check of union branches](bug-avro-union-branch-billed.md) compared only names with the invalid ids, before the job's type name, and awaited all their schemas.

**Fix.** An invalid id that the registry does not find is not awaited. If a branch has the job's type name, and an invalid id has its record or is not found, the job halts and asks for `schema-ids`.

**Cost.** Such a job needs `schema-ids`, also if the invalid type only has the job's type name in another namespace. The test row for that case now expects the halt, and a new row expects the rejection with `schema-ids`.

**Test.** `FramingTest.decidesOnEachBranchOfUnion`.
