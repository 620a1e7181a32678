# The verifier accepted JSON that is not UTF-8

Found by the independent test of upgrades.

**How it showed.** The job rejected a reading with a Latin-1 byte in an unknown field, and `weir verify` missed its billing row.

**Cause.** The verifier decoded with replacement characters.

**Fix.** It treats such JSON as malformed, as RFC 8259 and the job do. The manual states the rule.

**Rejected.** Accepting the reading in the job: the same input would then give other rows than earlier releases have published.

**Cost.** None.

**Test.** `FileInputTest.invalidatesJsonThatIsNotUtf8`.
