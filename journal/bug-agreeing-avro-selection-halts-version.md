# With record-selection=fields, a :RECORD that overrides nothing halts a new version

**Found by** the independent test of the fix named below.

**Promise.** docs/kafka-input.md: an unlisted version halts "if a listed one overrides" name or fields. Minor: the halt says how to resume.

**Trigger.** `schema-ids=1:Refund&record-selection=fields`, and id 2 is a new version of the Avro record `Refund`. Name, fields and listed version all select Refund. Without `fields`, the job runs.

**Cause.** `defaultName` is empty under FIELDS (AvroFormatSelector.java:37-38, fa82480a), so each `:RECORD` counts as an override.

**6e56040** has no `schema-ids`.

**Open. Untried:** The halt is safe, since the fields of another value may differ. State in the docs that under `fields` any `:RECORD` is an override.

**Test.** The expected failure `kafka/agreeing-avro-selection-halts-version`.
