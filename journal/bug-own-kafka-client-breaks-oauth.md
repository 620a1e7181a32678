# A job's own Kafka client broke OAuth logins

Found by the independent test of the class loaders' fixes.

**How it showed.** After an upgrade, a job's bundled client could not log in with `OAUTHBEARER`. Neither could the engine's clients on that worker, for any job.

**Cause.** Each copy of the library registers a provider of one name, and the process keeps the first. That one refuses the callback handlers of other copies. SCRAM accepts them.

**Fix.** `KafkaOAuthProvider` comes first, and takes the client from the class loader of the handler.

**Rejected.** Removing a discarded jar's provider: a copy that was loaded meanwhile never registers its own again.

**Cost.** None. The first copy's provider still keeps one class loader.

**Test.** `KafkaOAuthProviderTest`.
