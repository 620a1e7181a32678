# After a restore of ZooKeeper, the halt advised a restore of the snapshot store

**Found by** the independent test of the operator's tools.

**How it showed.** A running job halted with "Restore the object from a backup". Replacing the store would have lost the checkpoint from which the job can continue. 6e56040 has it too.

**Cause.** The comparison with the output follows the load of the saved manifest, which later checkpoints had made garbage.

**Fix.** If that load halts the job, the leader looks for a later manifest, and then names that cause and the continuation in a new cluster.

**Cost.** One listing. The halt still follows a minute of retries. A backup that is only one or two checkpoints old can still get the old message.

**Test.** `JobLifecycleTest.namesMetadataRollbackIfTheSavedManifestWasCollected`.
