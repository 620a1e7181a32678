# An upgrade that retyped the key column moved equal Kafka keys to other partitions

**Found by** the independent test of Kafka output.

**Symptom.** After `id` changed from a long to a string, 76 of 100 keys had rows in two partitions.

**Cause.** A long is hashed as a number, and every other type as text. The manifest had no stream's key.

**Fix.** For a sink that is ordered per shard, `StreamUpgrade` refuses a first key column that changes between a long and another type. The key of a removed stream is kept, in case the stream returns. Older manifests are handled [as for the kind of a stream](bug-unpublished-appends-merged-as-upserts.md).
Hashing both alike was not an option, because it would move the keys of existing jobs.

**Cost.** Such an upgrade needs a new stream name.

**Tests.** `JobVersionTest.refusesKeyTypeThatMovesKeysBetweenOrderedShards` and `JobPreparerTest.takesTheSavedStreamKeysFromThePreviousCode`.
