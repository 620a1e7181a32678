# A restore on a mirror dropped the input's format

**Found by** an independent test of backups.

**How it showed.** `weir restore --input MIRROR` lost `?format=json`, and rejected every later reading (`restore-on-mirror-drops-input-format`).

**Cause.** A new location replaces all options, and their saved parameters are named after the topic, which a mirror renames.

**Fix.** A location that lacks an option of the previous one, other than `start`, is refused. `--unset FLAG` accepts it. The manifest has the names of the options, for savepoints and imports; a savepoint of an earlier release has only its formats and message indexes.

**Cost.** None.

**Test.** `ContinuedStateTest.refusesLocationThatOmitsOptionOfInput`.
