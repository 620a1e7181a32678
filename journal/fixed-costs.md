# The fixed costs of a live job

**Problem.** At 200,000 events/s, about half of a cluster's CPU time does not depend on the rate. Threads were measured from `/proc`, with the variants side by side on a loaded machine.

| Change | ms in each second, before and after |
| --- | --- |
| The leader renews its record without a read, and does not look itself up four times a second | Coordinator and ZooKeeper: 63 and 41 |
| A reader that processes a fetch within 50 ms omits one fetch of three | Fetchers of two workers: 20 and 16 |
| A tree in memory is merged from 2.75 entries for each row, not from 2 | Merging took 3 to 6% of a worker |
