# The deterministic simulator

## Problem

The promises must hold in interleavings that a test on real processes reaches once in thousands of faults, and cannot repeat.
The runtime mixes actors with blocking multi-step actions (restore, upload, publish, collect), and most dangerous points are inside the latter.

## Design

| Option | Outcome |
| --- | --- |
| Run each blocking action atomically, as one event | Not built. No fault could fall between a check and a write, which is where fencing matters |
| `jdk.internal.vm.Continuation` | Not built. Every user of the job harness would need `--add-exports` |
| Virtual threads, one running at a time | Chosen. The thread that holds control runs the event loop, so an action that does not block costs no switch |

A call to a server is two events: its effect, which belongs to the environment and so survives the caller's crash or timeout, and its reply.
Checkers see only what crosses a process boundary (frames, metadata writes, deletions, commits), so the engine has no hook but `ProtocolObserver`.
The job's rows are a function of the checkpoint boundaries, so each commit is compared exactly, not only the final output.

## Runs

On a shared 32-core machine at a load average of up to 110, so the wall times are upper bounds.

| Command | Result |
| --- | --- |
| `scripts/simulate --seeds 100000 --cores 12`, at `dbc2270` | 0 failed, 704 s, 57 CPU-minutes (34 ms a seed) |
| Seeds 100,000 to 139,999 on 6 cores, at `ee38c28` | 1 failed, on a wrong check (seed 111971, below), 194 s |
| `scripts/simulate --seeds 100000 --cores 6`, at `cce367b` | 0 failed, 555 s, 53 CPU-minutes |
| Seeds 0 to 999 in two JVMs, with 4 and 3 threads | All 235 event counts equal |

The first run checked 1,003,717 publications. They had 76,021 cluster power-offs, 74,796 splits, 643,679 calls that took effect after
their timeout, 95,156 false 404s, 14,393 fenced sink writes, and at least 1,191 crashes and as many pauses at each protocol step.

## Bugs found

The first scenario (one job, temporary faults) passed 26,000 seeds of the runtime's first revision. Both bugs needed the wider scenario.

1. **A copied savepoint could overwrite a job's own state** (4 of 10,000 seeds). A submission copies another job's objects under their
   names, and fails part of the way or is cancelled while the copy continues. The job is then submitted without the savepoint, and writes
   `data/000000000001-e1-accounts.2-0-s0` too. The seeds showed the job overwriting the copy; in the other order the job's state is replaced.
   State object names now include a hash of the job's id. Starting above the savepoint's number would not have separated copies from two jobs.
2. **A drained worker and a broken link made a job restart forever** (1 of 10,000). With fewer preferred workers than `--min-workers`,
   the job used all workers, among them the one that was quarantined for its links. It now adds only as many as it needs, quarantined ones last.

## Wrong checks and guesses

- An exception in a connection's listener failed the seed, although by the transport's contract it only closes the connection. A restarted
  worker on its predecessor's port refuses a stale hello that way. Only `IllegalArgumentException` is tolerated; any other still fails the seed.
- The lag check failed in a seed with an 11 KiB memory budget, where nearly every record needed a remote read. That is overload, to which
  the lag promise does not apply, so the check now requires the large budget. Its limit is unchanged.
- Seed 111971 missed the two-minute deadline while it advanced steadily at 40 records/s, in its first epoch: a 14 KiB budget and no disk cost
  about 14 remote reads a record, and it had 11,224 entries. No correct engine meets a fixed deadline for every such load. Past the unchanged
  deadline, a job with a small budget must now publish more input every 30 s, without a recovery, until all is visible; any other job still fails there.
- Both exemptions were checked independently, and narrowed; see [review.md](review.md#the-simulators-two-overload-exemptions).
- The model first had a new partition join at the job watermark. It joins at its source's watermark, which is right when a function reads only one of two sources.

## Pinned seeds

Two regression tests pinned the seeds 84744 and 80776 (partial-cuts.md). Any new event shifts the random stream, and the seeds then no longer
reached their faults. They are now scripts in `PartialCutTest`, with the same checkers. Both passed on 100 seeds. With its fix reverted, the first failed on 100 of 100
seeds, and the second on 50 of 50.

The first draft of the second script cut a link for a fixed 15 s. In 5 of 100 seeds the link of the next attempt broke too, and the quarantine
moved the tasks before the probes did. The cut now ends with the epoch.

## Mutations

The first fault mix let three removed epoch checks survive 2,000 seeds each: for reports, for commands, and after opening a sink session.
Single faults at random times seldom produce a zombie at the right point. Four changes were made together, so their separate gains are unknown:
faults at each kind of server call, follow-up faults during the reaction to one, splits in which the old leader keeps its workers, and servers
that are slow for the whole run. The sink check also moved from the commit to the start of the transaction, which is stricter.
The three then failed in seeds 173, 287 and 684.

`scripts/check-mutations` now detects all 26 patches, each by seed 258 or earlier. Three of them (`epoch-frame`, `epoch-report`,
`epoch-acknowledgement`) first show as an exception in the engine, not as wrong output. Removing the limit on staged output fails `ScriptedFaultTest`.

These removals alone survived 2,000 seeds of the first fault mix, and another guard explains each:

| Removed | Other guard |
| --- | --- |
| The epoch of a command | A worker hears one leader, in order, and ends its attempts when that connection closes |
| The epoch of an acknowledgement | The leader also checks the sender and the checkpoint number, which is never reused |
| The epoch in object names | Checkpoint numbers are never reused |
| A keyed task's restored watermark | Every barrier carries the partitions' restored watermarks |
| One of the two skipped checkpoint numbers | An attempt triggers at most the record's next number |

For the first three, the patch removes both guards. `epoch-object-name` is then detected by the check on reused numbers.

## Not covered

Data races, since threads switch only at calls to the platform; time slices, since virtual time stands still within an action; the real
adapters; upgrades to another graph; more than four workers; huge pages, which no simulated budget reaches.

At `20bd83f`, `scripts/simulate --seeds 100000 --cores 16` had no failure, in 232 s.
