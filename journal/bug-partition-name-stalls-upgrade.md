# A column with a partition field's name stalled an upgrade

**Found by** an independent test of reports.

**How it showed.** `reports/iceberg-partition-name-stalls-upgrade`: adding `created_day` to a table that is partitioned by `created` stopped the output for 62 s.

**Cause.** The field had the library's default name, and the library's refusal was retried as an outage.

**Fix.** New tables name the field `weir_day`. A refused schema change is a refusal of the version.

**Cost.** None. Existing tables keep their field's name.

**Test.** `ForeignChangeTest.addsColumnWithDefaultPartitionNameAndRefusesConflict`.
