# One damaged response halted the job

**Found by** the independent test of the stores. A proxy changed one bit of one range response. The job halted and blamed an intact object.

**Cause.** The first `CorruptObjectException` was fatal.

**Fix.** `TableReader` repeats a damaged read once. `Retrier`, which covers restores, manifests, staged output and spilled data, halts only at the
second equal report. The merge of spilled parts at first verified its checksums outside the retried call, and now does so inside it.

**Cost.** A restore of damaged state runs twice before the job halts. A request of an operator still fails at the first damaged manifest, and can be
repeated.

**Tests.** `DamagedResponseTest`, `StagedOutputTest.mergesPartsAfterOneDamagedResponse` and `LostTableTest.repeatsReadOfATableAfterOneDamagedResponse`.
