# A continuation ignored the start offsets that a resume had saved

**Found by** the independent test of the leads. A resume added a source with `start=latest` at offset 100, and the cluster was lost before the next
checkpoint. The continuation started at offset 200, and the records in between were in neither output.

**Cause.** The store had the checkpoint's manifest and the resume's restore point under one number, and `StoredCheckpoints` kept only the first.

**Fix.** The origin carries all manifests with that number. State and shape come from the first, so the previous jar can still continue. The start
positions of added partitions come from the restore points. It costs one read for each of them.

**Test.** `ContinuationTest.continuesAnAddedSourceAtTheOffsetThatAResumeHasSaved`.
