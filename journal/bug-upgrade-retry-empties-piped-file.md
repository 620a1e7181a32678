# An upgrade submitted a piped file as empty

**Found by** the independent test of the stores.

**How it showed.** `weir upgrade --table <(COMMAND)` overlapped a rescale. The command succeeded, and the job computed rows from an empty file.

**Cause.** The [retry after a conflict](bug-upgrade-reverts-confirmed-change.md) built the submission again, which read the consumed pipe again. Without job flags, `weir upgrade` and `weir resume` also read a changed file twice: to compare it, and to submit it.

**Fix.** A command reads each pipe once, and keeps the content in `SubmittedFiles`.

**Cost.** The command keeps the files that it has compared in memory.

**Test.** `ConcurrentChangeTest`, with processes, a proxy and a file on standard input.
