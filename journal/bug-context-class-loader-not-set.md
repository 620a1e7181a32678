# Functions ran without their jar's context class loader

**Found by** the independent test of files and the job API.

**Symptom.** `ServiceLoader` found no provider in the job's jar, so the job silently applied no discount.

**Cause.** The context class loader was set only during `buildPipeline`.

**Fix.** `JobScheduler` sets it around each task slice and blocking action of an attempt. The preparation, the probes, the check of an old output and `weir state get` set it too. Pool threads do not inherit it.

The engine's Kafka and S3 clients run on the same threads, and load classes by name through that loader. With the plain jar loader, a job that packs its own Kafka client would break them.
A first remedy, which preferred the engine's classes in those two packages, [broke the job's client](bug-own-kafka-client-gets-engine-classes.md).

**Cost.** Two assignments and one small object for each task slice; nothing for each record.

**Tests.** `JobEnvironmentTest.givesEachJobItsOwnClassesAndFlags`.
