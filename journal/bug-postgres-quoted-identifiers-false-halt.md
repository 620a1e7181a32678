# `quote_all_identifiers=on` halted a job with PostgreSQL output

**Found by** the independent test of the connectors.

**How it showed.** The job halted, and said that a table lacked a `text` column that it had.

**Cause.** With that setting, `format_type` returns `"text"`, which the check of the columns compared with `text`.

**Fix.** Each connection turns the setting off.

**Cost.** None.

**Test.** `PostgresSinkTest.publishesIfServerQuotesAllIdentifiers`.
