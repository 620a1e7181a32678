# A repeated submission or upgrade was refused although it had taken effect

**Found by** the independent test of the stores, with a fuzzer of lost replies.

**How it showed.** The reply was lost, and the job was rescaled before the repetition. The command exited with 3, and the job had its flags.

**Cause.** The client looked for the effect by comparing all settings, also those that another command had changed since.

**Fix.** [Request ids](bug-repeated-request-reverts-later-command.md), where the cost is recorded.

**Test.** `RepeatedSubmissionTest.ignoresRepetitionsAfterLaterRequests`, in the simulator.
