# `link/../x` named another path for Weir than for the system

Found by the independent test of the connectors.

**How it showed.** `--input current/../orders` read `./orders`, although `current` was a link into another directory.

**Cause.** `JobArguments.resolvePath` removed `..` as text.

**Fix.** A path with `..` after a symbolic link is left to the system. A parameter file is read by its unchanged path.

**Rejected.** Never removing `..`: `../output` would then need the submitter's working directory on every worker.

**Cost.** None.

**Test.** `FileMisreadTest.readsParentOfLinkTarget`.
