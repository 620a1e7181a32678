# `start=latest` and `start=TIME` took their offsets from a fenced broker

**Found by** the independent test that followed up the open leads.

**How it showed.** Both jobs also published 100 records that preceded their start.

**Cause.** That of [the stale input end](bug-fenced-broker-stale-input-end.md).

**Fix.** Start offsets come from the leaders of a confirmed look-up.

**Cost.** See that entry.

**Test.** `FencedBrokerInputTest.takesStartFromCurrentLeader`.
