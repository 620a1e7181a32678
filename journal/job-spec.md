# Commands as compare-and-swaps of a spec

## Problem

Forty bugs concerned operators' requests, and half of them were found while testing a fix. A command was a chain of futures whose pending state was in
`QueuedRequests`, three lists in `Leader`, three counters in `JobController`, and strings with the prefixes `withdrawn:`, `refused:` and `stop:` in the job record.
Four places polled for the end of another command's write. Each pair of commands, repeated across a failover, was a case of its own.

## Decision

The record holds the latest command as a `JobSpec` with a generation. The decision on a command runs inside the record's write queue, so it sees all earlier writes and needs no wait.
The leader reconciles a pending spec after each write. An outcome is written with its effect, and only while its generation is pending. `model/command.pml` came first: 94,947 states
for two leaders and four requests, and each of five guards has a property that fails without it.

## Options

| Option | Why not |
| --- | --- |
| The spec as the only configuration, without a separate applied one | A refused upgrade must leave the old version running, so two configurations exist while one is checked |
| The generation alone, without request ids | A repetition could not tell its own success from another command's. `request_id` is also documented |
| Write the spec first, and store the definition afterwards | A cancel would then see every submission. But the next leader could find a spec whose definition does not exist |
| Keep a message for each refused id | The record is written twice for each checkpoint. Only the latest spec keeps its message, which is the one that a repetition after a failover needs |
| Resolve a fork's savepoint when the spec is reconciled | The savepoint could be deleted while the definition is stored, after which the repetition of a request would fail although its first attempt could succeed |
| Record a cancel of an unknown name | It left an empty record for each mistyped name. The cancel now gets 404, unless the leader has a submission of that name |

## Costs and surprises

- A submission that no leader has recorded is withdrawn across a failover only if its client sends `generation`. The command line does. Before, a stop or cancel recorded the ids of all queued submissions, also those of other jobs.
- A pending spec holds a second configuration, and one configuration may take almost all of ZooKeeper's 1 MB. A record above 900 kB is therefore compressed. That also removed three special cases for a full record.
- A stop used to complete in a write after the publication. A resume between the two would have found it pending, so the publication's own write now holds the outcome.
- The first version was 68 lines larger than the code that it replaced, and `JobController` still had 703 lines. A preparation then became a future that gives the restore point, which removed its three kinds and the upgrade's last step.
  The line count fell only a little, because each new class has its imports and its constructor.
