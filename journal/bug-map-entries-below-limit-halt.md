# Map entries below the size limit halted the job

- **Found by:** the independent test of state.
- **How it showed:** Two list elements of 130 MiB under one key halted the job with the limit of 256 MiB, also after a resume.
- **Cause:** The limit was checked for a row, which is a whole bucket or all of a key's slots, and a map had at most one bucket for each entry.
- **Fix:** The limit of 256 MiB is checked for each value, and a row may have 1 GiB. A map has at least one bucket for each 256 KiB, and an empty bucket has no row.
  An entry of the largest size therefore comes with 1,024 buckets, and only four of them in one bucket exceed a row: by calculation, less than once in a billion such entries.
- **Cost:** A visit of a map with entries above 256 KiB looks up its empty buckets. The format is unchanged, because a header may have any bucket count.
- **Test:** `ProcessMemoryTest.storesMapEntriesThatTogetherExceedTheLimitOfOne`.

A row of its own for each large value would rule out collisions altogether, but needs a new format of buckets in every reader.
