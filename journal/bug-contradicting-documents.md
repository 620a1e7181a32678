# The documents contradicted each other in ten places

Found by the independent listing of Weir's promises, which compared the manual with the requirements and the meter job's contract.

| | Contradiction | Resolution |
| --- | --- | --- |
| Z1 | A checkpoint was said to appear in one atomic step, also on Kafka | No client can do that. The coordinator writes a commit marker to each partition's leader separately, and each leader raises its own last stable offset. One partition for all streams would be atomic, but the contract requires five topics. The manual says "one transaction", and where Kafka exposes it partition by partition |
| Z2 | A power loss was said to repeat no row, but two losses left no evidence | Fixed: [the topics are synced](bug-K4-rows-lost-with-commit-record.md) |
| Z3 | P5 had been weakened, because 200 workers miss it at an interval of 1 s | P5 has the required wording again, and the measured misses are a known issue. Meeting it is work on speed, which was not attempted |
| Z4 | An outage for all was said to cause no recovery, but a checkpoint timed out after 10 minutes | See [the timeout](bug-Z4-outage-restarts-job.md) |
| Z5 | Clocks decided whether a table had missed a delete | See [the missed delete](bug-K2-retention-lowered-and-raised.md) |
| Z6 | The meter job's rows were said to depend only on its input | The contract exempts intermediate billing rows, which depend on where checkpoints fall. An added partition has no position in the order of the others, so the checkpoint at which it joins is a part of the input, and the commit records show it. The manual says both |
| Z7 | P3 has no condition, but log order is lost when records with different keys meet again under one key | Open, and a known issue. Those records pass through different tasks. Restoring the order needs every later function to hold its input until the barrier and sort it by origin, which turns the engine into micro-batches, or a watermark for each partition on each channel. Neither was built |
| Z8 | Kafka rows with one key were said to be in order, also for appends from several tasks | Rows that different tasks emit have no order that could be kept. The page says which order exists |
| Z9 | `24.000` is an integer with a zero fraction, but is invalid in a cell or string | It stays invalid. In much of Europe it means 24,000, so either reading could bill a thousand times too much or too little. The record goes to `rejected` with that cause |
| Z10 | A heartbeat was said to have no other field | The job ignores unknown fields, as the contract says. The manual was wrong |

The manual also omitted that tasks share one instance of a stateless function, and its migration example did not follow from the tutorial's upgrade. Both are corrected.
