# Two changes of the transaction coordinator could mislead the repair

**Found by** reasoning during the work on [power losses](kafka-power-loss.md). It was never shown on real processes.

**Symptom.** Weir could take a live transaction for a lost one, and abort it with its own markers while the coordinator committed it.

**Cause.** Weir asks each broker in turn, and requires exactly one to coordinate each id. A deposed coordinator is that one if the real one moves to a broker that has already answered.

**Fix.** Fenced brokers are no longer asked. After the states, Weir asks each broker for the coordinators, and starts again unless all name those that answered. A broker's metadata only advances, so one that has replaced a coordinator never names it again without a further election.

**Cost.** One more request to each broker in a repair.

**Test.** `PublicationVisibilityTest.writesNoMarkerWhileBrokersDisagreeOnCoordinator`, in which a proxy produces the disagreement.
