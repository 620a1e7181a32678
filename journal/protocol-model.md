# Model of the checkpoint protocol

## Problem

Fault tests sample interleavings. The claim that a zombie or a stale collector is harmless is about all of them.

## Size

The first model kept publication requests and reports as messages. Reading the request from the coordinator's state, and allowing the report at any time
after the commit, removed a third to a half of the states.

| Epochs x numbers | With messages | Without |
| --- | --- | --- |
| 2 x 3 | 1.0 million | 0.7 million |
| 3 x 3 | 8.9 million | 4.4 million |
| 2 x 4 | 10.8 million | 7.4 million |
| 3 x 4 | not finished | 59.2 million, 5 minutes (`model/check --deep`) |

`model/check` runs 3 x 3, 2 x 4 and all variants in 28 s on two cores. A variant must violate its own named property, so that a typing error cannot pass as a finding.
One more variant asserts that no third checkpoint is published after a recovery, and must fail: a model that cannot make progress is trivially safe.

## Findings

- The protocol as described has no violation within these bounds.
- Skipping checkpoint numbers at recovery makes the epoch in object names and acknowledgements redundant: the model passes without those two,
  and fails when the skip goes as well. All three stay.
- The check of the sink's last commit record is not enough alone. Two publishers can both pass it, so a sink must fence the earlier session or repeat the check inside the commit.
- A transaction that begins during the save gets its rows as soon as the record lists any unpublished checkpoint; the code compares no ids. That is safe only because it begins
  when none is listed, and because it ends with its epoch. The model fails without either guard. The early begin raised the states from 1.7 to 2.1 million (3 x 3) and from 2.4 to 3.1 million (2 x 4),
  and the CPU time of `model/check` from 28 to 32 s.
- The publisher's epoch check prevents a commit by an old epoch after a newer one has opened a session. The rows would be the same, since a saved checkpoint's output is immutable.
