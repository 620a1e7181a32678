# An error repeated a password in a PostgreSQL URI

Found by the independent test of the stores and security.

**How it showed.** A password written as `;password=` or as `user%3Apassword@` was taken for a part of the database or user name, and so was saved with the job and repeated in errors.

**Cause.** The check knew only `user:password@` and the query parameter.

**Fix.** A URI is refused if it has `password=` or `pwd=` anywhere, or a colon in its user name, also percent-encoded.

**Cost.** A role whose name has a colon cannot be used.

**Test.** `PostgresLocationTest.refusesUriWithoutRepeatingIt`.
