# A parameter file below the limit of 16 MiB was refused

Found by the independent test of files and types.

**How it showed.** A file of 15.6 MB gave "the object is damaged" or "Invalid request body". A gzip table was refused with the advice to name it `.gz`.

**Cause.** Its Base64 exceeded Jackson's default limit for a string. Parameter tables were never decompressed.

**Fix.** Stored documents and API requests have no limit for one string; the request's 32 MiB still hold, and are named when several files exceed them. A parameter table named `.gz` is decompressed, up to 16 MiB.

**Cost.** None.

**Test.** `RecordJsonTest.readsDefinitionWithLargestFile` and `FileMisreadTest.readsParentOfLinkTarget`.
