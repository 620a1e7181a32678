# A codec without a schema stopped every job

Found by the independent test of the core.

**How it showed.** A job whose codec returned null from `getSchema` was accepted. Each worker then closed its connection to the leader at each deployment.

**Cause.** The null was stored in the manifest, and workers refuse a message with a null that its type does not allow. That check had caused the bug.

**Fix.** The preparation reads the job's shape as a worker would, and refuses the submission with the path of the null. A null end offset fails only its task.

**Cost.** The shape is encoded and decoded twice more in each preparation.

**Test.** `FaultyJobCodeTest.refusesCodecWithoutSchema`.
