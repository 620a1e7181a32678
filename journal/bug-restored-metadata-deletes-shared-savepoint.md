# Restored metadata deleted a savepoint that a later job read

**Found by** the independent test of the stores.

**How it showed.** ZooKeeper was backed up, a second job started from a savepoint, and the backup was restored. `weir savepoint --delete` deleted tables of the second job's published checkpoint, whose continuation in a new cluster exited with 3.

**Cause.** Only the metadata recorded the share. The check for a later manifest sees only the first job's prefix, where the second one wrote nothing.

**Fix.** The leader stores a marker below the first job's prefix before the second job is prepared. The collector reads the markers at each sweep and after a savepoint is released. It retains a marked savepoint while the second job has manifests for which the metadata does not account. Markers are never deleted, so no late write or deletion of a replaced leader matters. A listing of all jobs would need no marker, but each job's sweep would then grow with the whole store.

**Cost.** An object of one byte for each submission from a savepoint. The release of a savepoint sends one listing. Each sweep and release reads one job record for each marker of a deleted savepoint. A job that an earlier revision started [gets its marker later](bug-old-fork-has-no-share-marker.md).

**Test.** `SavepointShareTest.keepsSavepointOfForkThatRestoredMetadataLacks`, in the simulator, with a backup from before and from during the submission. It also pins the name that is written, and reads a marker with a literal name of version 1. The finder's script passed on real processes.
