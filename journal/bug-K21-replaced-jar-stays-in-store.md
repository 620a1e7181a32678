# Replaced jars and definitions stayed in the snapshot store

**Found by** the developers.

**How it showed.** After three submissions of one job with different jars, three definitions remained, and their jars.

**Cause.** They are named by their content, and nothing collected them. A submission reused any stored copy, so a deletion would have raced with it.

**Fix.** A definition's copy now names the leader's term and the first unpublished checkpoint, and only the current definition is reused. `DefinitionCollector` deletes a copy when no submission is in progress,
and no retained checkpoint or savepoint lies between that checkpoint and the definition's replacement. It spares copies of later terms, and stops if the store is ahead of the record.

A jar is uploaded before any definition names it, through any coordinator, so only time can protect it. Its copy names the upload's time, and is reused for 12 hours.
`JarStore` deletes copies after a day, except the latest intact one of a jar that any definition in the store names, also one of another cluster.

**Cost.** A replaced jar stays for up to 30 hours, and while a savepoint from its time exists. A new leader does not know when a definition was replaced, so it also keeps it for later savepoints that already exist.
A jar's protection between upload and submission needs the coordinators' clocks to agree within 12 hours. A leader lists the jars and each job's definitions when its term starts, and all jobs' objects if a jar seems unused.

**Second fault**, found by the review of the tests. `weir run` of a job that had already finished exited before the collector deleted anything, so each such run with another jar left its definition.
It now completes the collection before it exits, also after a refusal or halt, and waits at most 10 s for that.

**Test.** `ReplacedJarTest` and `JarStoreTest`.
