# An error repeated the password in an OAuth endpoint's URL

**Found by** the independent test of security, by reading.

**How it showed.** The error for a URL that is malformed or not allowed quoted it with its user information.

**Cause.** Only properties whose names denote a secret were hidden.

**Fix.** The user information of every property that ends in `.url` is hidden too.

**Cost.** None.

**Test.** `KafkaOAuthTest.hidesUserInformationOfTheEndpointUrl`.
