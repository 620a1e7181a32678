# Admission of saved state

## Problem

Independent tests found about twenty ways in which a start from saved state dropped it, changed its meaning, or called an output complete. A job has six ways to start:
resume, upgrade, savepoint, backup, import, and the resume of a copy before its first checkpoint. Each had its own subset of the checks.

## Rules

1. Nothing is removed or reset unless the command names it. An existing job keeps omitted flags, and any other omission that changes a value is refused.
2. Where state depends on the results of code, a new jar or parameter is refused unless `--functions-unchanged` is given.
3. An upsert stream continues only with its sink, name, key and writers. Any other is scanned, and is refused if the sink has had it or a writer cannot repeat its rows.

All six ways pass `RestorePlanner`. `SavedStateAdmissionTest` applies each change through each of them, and `CompleteUpsertTest` compares sinks with a model through random upgrades.

## Options

| Question | Tried or considered | Chosen, and why |
| --- | --- | --- |
| An omitted parameter of a new job | Take the saved text in the worker | Refuse. The stored definition would no longer determine the job, and each process that builds the graph would need the manifest |
| An omitted flag of an existing job | Refuse, in the server alone | The command keeps it, as `weir upgrade` does. The server still refuses, for HTTP clients |
| Carrying `--unset` | A field in the submission, the job record and the message | `flag:NAME` among the dropped names, which already hold for one command |
| A changed function | Emit the stored rows again | Refuse. A join or an aggregate would have to retract results of code that is gone |
| A changed start selector | Halt at a key without state below the upgrade's watermark | Refuse. The halt would come hours later, and also for an unchanged selector |
| A stream that cannot be complete | Only an empty `processSavedKey` opts out | Also `--drop-saved stream:NAME`. A window has no callback, and a restore in a disaster cannot wait for a new jar |
| Scanning an added stream | Always | Only its saved writers that have the callback. The first attempt scanned all functions, and one before the writer halted the job |

## What no program can know

Two jars may differ in any function, and equivalence of code is undecidable, so a false `--functions-unchanged` still mixes results.
Rows of fired windows, of expired groups and of a stream without state are in no checkpoint. A new stream that would lack them is refused.

## Wrong guesses

- The selectors of windows and joins seemed to need the flag too. They do not: a window's identity is its time, so a fired one cannot return, whatever the selector says. Only `groupUntil` derives the end from a key that may return.
- A stream without state first counted as complete, since no saved row was missing. An independent test showed a table of latest prices with 1 of 10 products.
- A replaced input seemed to repeat all earlier records. It may start anywhere, so it is no exception.
- Renaming a shuffled upsert stream, which the refusals advise, was itself refused for its stateless shuffle function. The random test found that.
