# A job's own Kafka client got the engine's classes

**Found by** the independent test of upgrades.

**Symptom.** A job whose jar had its own Kafka client could not create a producer in a function, because the classes that the client loads by name did not implement its interfaces.

**Cause.** The [context class loader](bug-context-class-loader-not-set.md) of a job preferred the engine's Kafka and AWS classes for every caller.

**Fix.** A job's code runs with the plain loader of its jar, and the engine's clients set their own. `KafkaClientConfig.createClient`, which creates all of them for Kafka, prefers the
engine's classes and falls back to the jar for a class such as a login handler. The thread of each S3 request has the engine's loader.

Two copies of the library also [share their SASL providers](bug-own-kafka-client-breaks-oauth.md).

**Cost.** One small object for each Kafka client.

**Tests.** `JarJobLoaderTest.givesTheJobsKafkaClientAndTheEnginesTheirOwnClasses`, which replaces the test of the former loader, and `S3RequesterTest.sendsRequestOfAJobWithTheEnginesContextClassLoader`.
