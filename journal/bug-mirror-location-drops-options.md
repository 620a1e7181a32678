# A restore on a mirror dropped the input's format

**Found by** an independent test of backups.

**How it showed.** `weir restore --input MIRROR` lost `?format=json`, and rejected every later reading (`restore-on-mirror-drops-input-format`).

**Cause.** A new location replaces all options, and their saved parameters are named after the topic, which a mirror renames.

**Fix.** A location that lacks an option of the previous one, other than `start`, is refused. `--unset FLAG` accepts it. A savepoint has no definition, so only its formats and message indexes are compared.

**Cost.** None.

**Test.** `ContinuedStateTest.refusesLocationThatOmitsOptionOfInput`.
