# A cluster with restored metadata deleted a later definition

**Found by** a review of the code.

**Symptom.** In the simulator, the metadata was restored to just before an upgrade, and its leader was restarted during an outage of the store. The definition of the last published checkpoint was deleted. A continuation needs it to find the old output. Restarts and a cancel after the job had halted did not show it.

**Cause.** The collector recognized a backup by manifests beyond the record's epoch and next checkpoint number. Each failed attempt raises both.

**Fix.** While the store has a manifest after the saved checkpoint, no definition is deleted until the leader has published a checkpoint of its own. A first attempt took restore points for such manifests, so a finished job kept all definitions; `ReplacedJarTest` showed that.

**Cost.** A cancelled or halted job with an unsaved manifest keeps replaced and refused definitions until it publishes again.

**Tests.** `DefinitionCollectionTest.keepsDefinitionOfCheckpointThatRestoredMetadataLacks`.
