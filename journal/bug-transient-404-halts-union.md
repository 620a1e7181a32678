# Five seconds of "not found" from the registry halted a job that reads a union

**Found by** the independent test of the input fixes. No release had it.

**How it showed.** The halt asked for an id that `invalid-schema-ids` already had.

**Cause.** The [check of branches](bug-invalid-schema-id-rejects-union-branch.md) took one response with status 404 as the absence of an id.

**Fix.** An id is absent only after 15 s of such responses, and the halt names the absent ids. A minute was tried first; it delayed the halt at a missing id beyond the 30 s that the earlier case allows.

**Cost.** A halt that depends on an absent id comes 15 s later. A registry that answers 404 wrongly for longer still halts the job; an unchanged resume continues it.

**Test.** `FramingTest.reportsNoOutageForSchemaThatNoRecordAwaits` and `decidesOnEachBranchOfUnion`.
