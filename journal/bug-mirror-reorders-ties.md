# After a restore on a mirror, later records won ties

**Found by** an independent test of backups.

**How it showed.** The mirror had lower offsets. A bid after the backup then beat an equal, earlier one in `selectTop` and `deduplicateRecords` (`backup/mirror-reorders-ties`).

**Cause.** A buffered record's key has its offset, and the restore translated only the positions, so offsets of two logs were compared. `--replace-input` did the same.

**Fix.** The manifest has an offset base, which those keys add. A restore and `--replace-input` raise it by the highest saved offset, so every later record follows every saved one. An imported export keeps it, which the first version missed.

**Rejected.** A difference for each partition is not known after a keyed function, where a record has no source. Shifting `getOffset()` itself would make `rejected` rows name offsets that the mirror lacks.

**Cost.** One optional field in manifest 9, and one addition for each buffered record.

**Test.** `ReplacedOffsetsTest`.
