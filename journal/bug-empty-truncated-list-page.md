# An empty list page confirmed that an object was missing

**Found by** reading, as a lead of the independent test of the stores, and shown only with a mock server.

**Cause.** A 404 counts only if a listing confirms it. S3 may return an empty page that has a successor, and `confirmAbsence` read only the first
page.

**Fix.** It follows the pages until one has a key or is the last, with the checks of every other listing. It costs nothing on a server that sends no
such page.

**Test.** `S3ObjectStoreTest.confirmsNoAbsenceByAnEmptyPageThatHasASuccessor`.
