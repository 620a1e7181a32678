# A record could forge a log line

**Found by** an independent test of an operator's tasks.

**How it showed.** `utility/record-text-forges-log-line`: an exception quoted a field with a line break and ESC, and the log had both.

**Cause.** The logger prints messages and stack traces as they are.

**Fix.** Each `println` to standard error escapes its control characters (`LineEscaper`). That covers libraries, causes and uncaught exceptions, which a fix at each call of the logger would miss.

**Cost.** A message of several lines, such as one of PostgreSQL, is one line.

**Test.** `RecordTextTest`.
