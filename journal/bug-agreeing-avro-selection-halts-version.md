# With `record-selection=fields`, a `:RECORD` that overrode nothing halted a new version

**Found by** the independent test of recent fixes.

**How it showed.** With `schema-ids=1:Refund&record-selection=fields`, the job halted at a new version of the Avro record `Refund`, although its fields selected `Refund` too.

**Cause.** Under `fields`, every `:RECORD` counted as an override.

**Fix.** `FieldSelection` derives from the writer's schema whether all of its values select one record. A listed version with that record is no override. If a nullable field decides between two records, the job still halts.

**Rejected.** Comparing `:RECORD` with the Avro name: under `fields`, one name may serve several records.

**Also checked.** `1:Charge` decodes an Avro record named `Refund` as a `Charge`, as the option asks, and so a union's branch with the same schema. Another version of it halts the job, and `:Charge` on another record's id does not affect it.

**Cost.** None.

**Test.** `FramingTest.fieldsSelectRecordOfUnlistedSchemaOnlyIfListedVersionsAgree`.
