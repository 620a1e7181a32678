# A job's relocated Kafka client could not log in with OAuth after an upgrade

**Found by** the independent test of the connectors. No release had it.

**How it showed.** The jar had kafka-clients under another package name. After an upgrade of one flag, each `OAUTHBEARER` login failed, and the job halted.

**Cause.** The [provider for each copy of the library](bug-own-kafka-client-breaks-oauth.md) recognized a callback handler only by the original package name.

**Fix.** It takes the package and the class loader from the handler's own interface.

**Cost.** None.

**Test.** `KafkaOAuthProviderTest`.
