# Idle partitions

**Problem.** With one partition silent for 40 minutes, a feeder on other partitions drew 72 MW against a limit of 2 MW and raised no alarm.
Idleness depends on wall time, while every row must follow from what a commit record states.

| Option | Outcome |
| --- | --- |
| Leave an idle partition out of the minimum, as Flink does | Rejected. Its next record would carry a watermark below the job's, so lateness would depend on timing, and a closed window could get a second revision 0 |
| The leader writes the advance into manifest N, and the source applies it after the save | Rejected. The partition could not be read between the barrier and the news of the save, and the commit record would list an advance that its own watermark lacks |
| Manifest N-1 saves who is idle and all clocks. Trigger N carries their minimum, and the source applies it at barrier N if the partition is still idle | Chosen. The advance, its offset and all its effects are in checkpoint N, so a recovery discards or keeps them together. There is no new message and no wait |

The checkpoint protocol is unchanged, since an advance is source state like an offset. The model therefore needed no change; `IdleTimeoutTest` replays the advances under random faults.

**The end must be confirmed after the clocks were taken.** Kafka's `EndOffset` reports age 0 for up to 6 s after the last answer, which suits the lag but would have let an unreachable partition pass as idle.
`SourceReader.findEndAge` gives the true age. The timeout is measured up to the confirmation, and a clock waits in `IdleTracker` until a later confirmation.

**A wrong guess.** The first simulator test expected the watermark to reach the busy partition's last clock. In one seed the sparse partition returned 3 s before the input ended,
so both became idle in turn, and no partition was left to follow. That is the rule; the test's sparse partition now ends a minute earlier.

**A tester's find.** A partition below `min.insync.replicas` refuses writes, but its leader confirms an unchanged end. With one follower killed for 45 s, 8 advances cleared an alarm falsely and made 2,140 readings late.
A partition that lacks any replica is now not idle, and each doubt restarts the timeout. Comparing with the topic's minimum would keep a silent partition idle through one broker's outage, but needs its configuration.

`weir verify` checks that an advance lies within its checkpoint's input and never lowers a clock. It cannot know which partitions were idle, so it trusts the value.
