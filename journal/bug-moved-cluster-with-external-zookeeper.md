# A moved cluster directory with an external ZooKeeper does not start

Found by the independent test of the operator's tools.

**How it showed.** A cluster with `--zookeeper` and the default store was stopped and moved. Its start exits with 1, and with 3 if `--snapshots` names the new path. In one manual run, a copy was not refused, and shared the store of its original.

**Cause.** For an external ZooKeeper, `ClusterRelocation.resolveSnapshots` returns the saved location without a check.

**Open.** No fix was tried. The metadata does not move with the directory, so a fix must tell a moved store from an outdated copy, which has the same marker. Move the directory back.

**Test.** `stores/moved-cluster-with-external-zookeeper` in `system-tests/known-issues`.
