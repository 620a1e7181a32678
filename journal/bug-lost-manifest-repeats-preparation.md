# A lost manifest and a new partition restarted a job without end

**Found by** seed 14 of `ClonedStateTest`, on one revision.

**How it showed.** The losing copy of a job stayed in `RESTORING` with "The snapshot store has no object", and fenced the winner's sink session every 10 s.

**Cause.** The winner's collector had deleted the loser's saved manifest. Each attempt started from the leader's copy in memory, and found a new partition before it tried to publish.
The preparation read the manifest from the store, and that failure counted as an outage, which never halts a job. A single job whose store loses that object behaved in the same way.

**Fix.** The leader sends its copy with the preparation of a running job, so a single job continues, and a losing copy halts at the check of its output.
A preparation may also need the manifest of an earlier restore point. Its loss counts towards a halt, as any other missing object does, and the attempt after a failed preparation first checks the output, so that the halt names the copy.

**A wrong guess in the test.** Without the leader's copy, the single job still published all rows: in the tenth attempt, a checkpoint overtook the check of the input. The test therefore allows no failed preparation.

**Test.** `LostManifestTest`; each of its three cases failed before.
