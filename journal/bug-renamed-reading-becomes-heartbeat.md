# Readings under other names passed as heartbeats

**Found by** independent tests of results and of defaults.

**How it showed.** A producer renamed every field but `received_at`, and 50 of 100 readings were neither billed nor rejected (`results/renamed-reading-becomes-heartbeat`). So were readings in a Protobuf envelope (`defaults/protobuf-envelope-becomes-heartbeat`), and renamed Avro fields.

**Cause.** The job rejected a heartbeat only for an unknown JSON object or array. That guessed at what a reading can look like.

**Fix.** Each decoder lists the fields that it skips (`FieldValues.listUnknownFields`), and a heartbeat may have only those of `--heartbeat-fields`. `weir verify` has the same rule. A null Avro field does not count, because Avro has no other way to omit one.

**A regression.** At first, a saved job took the new rule silently. An independent test of the fix had heartbeats with a `trace_id`, which were then all rejected, so no window closed (`continued-job-rejects-heartbeats`). Keeping the old rule would keep the loss, and refusing every saved job would stop those without such heartbeats. A job that was saved without the parameter therefore halts at the first such record, until the flag is given (`MeterUpgradeTest`).

**Cost.** Producers whose heartbeats have further fields must declare them. A record without `meter_id` and with unknown fields is parsed twice.

**Test.** `UnknownFieldsTest`, and two tests of `MeterRulesTest`. One of them expected a heartbeat with a further scalar to pass, and now expects its rejection.
