# The leader deleted a user's files below `jars/` in the snapshot store

**Found by** the independent test of the fixes. No release had it.

**How it showed.** With `--snapshots` at a shared location, the first leader deleted `jars/billing-1.jar` and `jars/other-team/release-notes.txt`.

**Cause.** The new collection of jars took every object below `jars/`, and counted a name without an upload time as old.

**Fix.** `JarStore` considers only names of the form `jars/SHA256.jar-copies/ID`.

**Cost.** A jar that an early revision stored under its logical name is never deleted.

**Test.** `JarStoreTest.keepsObjectsThatAreNotCopiesOfAJar`.
