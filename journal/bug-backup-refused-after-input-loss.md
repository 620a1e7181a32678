# An intact state could not be backed up once its input was gone

**Found by** an independent test of backups.

**How it showed.** `weir backup` of a stopped job failed for good after its topic was deleted.

**Cause.** Each failure to take fingerprints failed the backup.

**Fix.** `weir backup` then stores empty fingerprints, warns, and deletes no earlier backup. A scheduled one still fails, because it would replace those that can continue on a mirror, and nobody reads its warning.

**Cost.** None.

**Test.** `BackupTest.backsUpStateWhoseInputIsLostAndKeepsEarlierBackups`.
