# The verifier merged missing or stale digests into an OK

Found by the independent test of the operator's tools.

**How it showed.** One shard failed on a malformed row. The merge of the other digests, or with that shard's digest from an earlier check, exited with 0.

**Cause.** A digest did not say which shard or check it belonged to, and a failed shard left the old file.

**Fix.** A digest has its shard's index and count, and a hash of the commit records and parameters. The merge needs each shard once, and a shard deletes its file before it starts.

**Cost.** Digests have version 2; older ones must be computed again.

**Test.** `VerifyCommandTest.mergesOnlyCurrentDigestOfEveryShard`.
