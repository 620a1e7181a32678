# A sink that is behind when its job is replaced

**Problem.** A new job continues after a checkpoint, and only the old job had that checkpoint's staged rows. A backup at checkpoint 17 was confirmed while a healthy Iceberg sink
was at 1, and the restore lost 100 of 100 appended rows. With a Kafka outage of 15 s, 7,763 of 35,511 were lost. After a loss of ZooKeeper, a job with two sinks could
continue only with `--ignore-old-output`. The design had assumed that a savepoint needs no sink.

**Rule.** No job starts from a checkpoint until every old sink has it. A live job publishes it before a savepoint, backup or fork is confirmed. For a lost job, the submission publishes it.

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| A backup that is ahead of a sink | Copy the latest checkpoint that all sinks have: its state is collected, which follows the fastest sink. Copy the staged rows: the restore cannot know where a lost output ended | Wait, and override the commit interval. The cost: no savepoint or backup while a sink is down. A refusal after 30 s of failures degrades a scheduled job, so that is visible |
| An upgrade's savepoint | Wait for all sinks, so that a lake's outage blocks an upgrade | Wait when it is used for a fork or a backup |
| Which manifests form a lost job's backlog | All in the listing: a leader that fails before a save leaves one whose rows the next epoch emits again. The manifests' `backlog`: it lacks the latest 31 | Each manifest names each sink's previous checkpoint. The chain must end at the output's last commit, with the same `checkpoint_id` |
| The repair's transactions | Combined, which needs a job's heap budget and spills | One for each checkpoint. That is slow for thousands, but can be repeated after an interruption |
| An upsert stream that returns to a sink | Clear its rows there, which no sink can do in its transaction | Refuse. The manifest lists the upsert streams that have left each sink |
| A sink's identity | A stream's name alone: that stream could never leave | The saved sink with the same location, or else with the same streams. An empty output at a new location is refused, because it may be a move that has lost its data |

## Limits

- After the loss of the metadata, a partial Kafka commit of a job with several sinks is refused, not repaired. The sink's interface does not give the start of its range.
- The repair's speed is unmeasured.
