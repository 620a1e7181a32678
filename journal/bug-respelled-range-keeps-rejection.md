# A range in another spelling kept its rejection

**Found by** the independent test of the operator's tools.

**How it showed.** A job had `FROM..TO=reject`. A later `=accept` or `=unset` for the same instants, written with `.000Z` or `+00:00`, succeeded without effect, and 10 of 12 valid readings were published as invalid.

**Cause.** `ClockJumpDecisions.normalizeKey` covered only single records. The job had two ranges of one length, and a tie rejects.

**Fix.** Ranges are compared by their instants. `weir verify`, which did so already, now also takes `=unset`.

**Cost.** None.

**Tests.** `JobOptionsTest.replacesARangeWithTheSameInstants` and `ClockModelTest.removesUnsetDecisions`.
