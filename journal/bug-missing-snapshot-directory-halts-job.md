# An absent snapshot directory was taken for a lost object

**Found by** the independent test of the operator's tools. After a change of leader during the outage, the job halted and advised a restore from a
backup, although nothing was lost.

**Cause.** `DirectoryObjectStore` reported every missing file as a missing object, also when the root was absent. The probes of the store passed for
the same reason.

**Fix.** A missing file is a missing object only if [the marker](bug-missing-snapshot-directory-recreated.md) exists. Otherwise it is an outage,
through which jobs wait, requests retry and probes fail. It costs one `stat` call for each missing file.

**Test.** `DirectoryObjectStoreTest.failsWhileRootIsMissing`.
