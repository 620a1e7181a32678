# Erasing one key

The gate, the refusals and the removal of old tables have since changed: see `bug-erasure-*.md` and `bug-backup-after-erasure-keeps-value.md`.

**Problem.** An operator could only overwrite a meter's 3,360 windows with zeros, and its bills stayed in the sinks.

**Rule.** An erasure is a pending `JobSpec`. Each trigger carries it, the owning task applies it before it freezes its state, and the write that saves the checkpoint also writes the outcome.
A fault before that write loses the checkpoint with the erasure, and the next attempt repeats both.

| Option | Why not |
| --- | --- |
| A restore point with pending keys | Restarts the job for each key |
| Apply it after a saved checkpoint, as a clock advance is | An advance changes rows that precede its save, an erasure does not. A key with input would never be seen erased |
| A filter of erased keys in each snapshot | Keeps the list of erased people for the life of the job, and costs each read |
| A command topic | Needs a second source in each job |

**History.** A time map is ordered by time, so a key's entries are in every run. Reading a meter's windows is 3,360 remote reads. Dense runs list their times, so the task writes
a tombstone for each listed time without a read. Only sparse runs are scanned. That scan now runs [in the background](bug-erasure-scan-blocks-barrier.md).

**Bills.** The state forgets a period after the retention, but the sink keeps its row. The meter job therefore deletes every period from 1999-12 to the meter's latest, about 330 rows.

**Why `--erasable` is off by default.** A stream with deletes has another declaration. A job that an earlier release had saved with unpublished rows would be refused, every PostgreSQL batch would run a `DELETE` that
existing roles may not, and each Parquet row would get a column. An upgrade already handles a changed declaration, so the flag uses that. Without it, an erasure is refused instead of leaving the bills.

**Commands.** A stop replaces other pending specs. It cannot withdraw an erasure whose checkpoint is in flight, so it is refused. A cancel must always work, and the erasure's answer then says that its outcome is unknown.

**Verification.** The reference checker refuses such an output. Modelling it needs each meter's partition at the erasure's offsets, and the deletes in five readers of output.

**An erasure overtook its key's backlog.** It rode on the next checkpoint, whatever the lag, so a meter whose readings had stopped was created again, with a bill for 16 of its 400 readings.
It now waits until a saved checkpoint has passed the end offsets that the readers learned after the command (`ErasureGate`). The readers' caught-up flag alone is not enough, because it holds for a second after a burst;
it decides only for a source without end offsets. For files, that means the last checkpoint. A refusal during a backlog was rejected, because the job can continue correctly.

**A key with NUL or an unpaired surrogate** reached PostgreSQL's `jsonb` in the commit record, so a saved checkpoint could never be published. The commit record now has the key's escaped text.

The first gate missed three cases, all found by a test on real brokers: a record behind an open transaction, a partition that was added seconds earlier, and a repeated command that joined the older gate.
An end before an open transaction now counts only once it has passed all that was known after the command, a check for new partitions must follow the command, and equal erasures do not join.
