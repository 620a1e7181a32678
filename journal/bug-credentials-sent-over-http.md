# Registry and catalog credentials were sent over plain HTTP

**Found by** an independent test of defaults.

**How it showed.** `defaults/credentials-sent-over-http`: a password, a token and a client secret arrived in clear text. The error for a malformed OAuth URL printed its password.

**Cause.** Only S3 endpoints had a check of the scheme. The filter for Kafka's errors looked for a password only behind `://`, and Iceberg's errors had none.

**Fix.** `PlainHttp` refuses credentials for `http://` off loopback, for the registry, the catalog, and its and Kafka's token endpoints. A catalog that hands out storage credentials that way is refused at its first table.
The filter accepts any start of a URL, and Iceberg's `oauth2-server-uri` can have no password.

**Cost.** Such deployments need TLS or `WEIR_ALLOW_HTTP_CREDENTIALS=true`. Credentials that a catalog hands out have crossed the network once before the refusal.

**Test.** `RegistryCredentialsTest`, `CatalogCredentialsTest`, `KafkaOAuthTest.hidesPasswordOfEndpointUrlWithMalformedScheme`.
