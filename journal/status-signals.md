# Signals of the status

| Problem | Options | Choice |
| --- | --- | --- |
| On a backlog, the health changed 14 times a minute. One checkpoint with 5 minutes between two partitions decided, while the drift limit allows 10 | A threshold above the drift limit would hide a silent partition for longer, and fail for a job with another limit | A partition counts only if the job has caught up, or if its offset has not moved between two checkpoints. The finding must hold in 90% of 5 s |
| A hot key showed only as a task number | A sketch of all keys costs a hash update for each record | One key of each group of records enters a majority vote, and the next 256 samples count the winner. Only a key with over half is named |
| No figure for an autoscaler | The tasks' busy time misses uploads, publication and GC, which are over half of a live worker's time | The process's CPU share, divided among jobs by their tasks' busy time. The required count aims at half of the processors |

The worker count is a statement on processors alone. At production size the workers were 70% idle while the sink set the lag ([time breakdown](time-breakdown.md)), so more workers would not have helped there.

Not done: the lag chart still starts empty on a new leader, and no browser test uses HTTPS off loopback.
