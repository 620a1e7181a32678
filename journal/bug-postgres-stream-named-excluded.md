# An upsert stream named `excluded` could not be published

Found by the independent test of the outputs.

**How it showed.** The job halted with SQLSTATE 42P09, and the message blamed the password.

**Cause.** The target table had no alias, so its name collided with `EXCLUDED`. Every permanent failure had the same advice.

**Fix.** The target has an alias with the reserved prefix. Only a failed login mentions the password.

**Cost.** None.

**Test.** `PostgresTableChangeTest.upsertsIntoTableNamedExcluded`.
