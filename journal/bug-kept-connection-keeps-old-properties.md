# A kept Kafka connection kept its old client properties

**Found by** a tester, on real processes, before any release had [kept connections](kept-connections.md).

**Symptom.** After `client.id` was edited in `--kafka-config`, an upgrade, or a stop and a resume, went on fetching and producing under the old id, and so under its quota. Socket buffers and `connections.max.idle.ms` stayed too.

**Cause.** A new user of a kept client compared only the security properties with the file.

**Fix.** It compares all properties, and opens a new client if any differs. That costs no further read of the file.

**Test.** `KeptConnectionTest.reconnectsAfterPropertiesHaveChanged`.
