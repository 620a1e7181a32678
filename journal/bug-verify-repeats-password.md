# `weir verify` repeated a password

**Found by** the independent test of the operator's tools.

**How it showed.** Its error for `postgresql://user@HOST/bills;password=SECRET` contained the secret.

**Cause.** The tools have their own parser, which lacked the connector's check.

**Fix.** Both use `PostgresPasswords`.

**Cost.** None.

**Test.** `PostgresOutputTest`.
