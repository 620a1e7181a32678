# A TSV file was split at commas if the job read one field

Found by the independent test of the connectors.

**How it showed.** A file with an unnamed index column gave `0<TAB>night` for `night`.

**Cause.** The first separator that found all names was taken, and with a comma the tab counted as white space around the only name.

**Fix.** Of the separators that find all names, the one that gives the most cells is taken.

**Cost.** None.

**Test.** `FileMisreadTest.splitsAtTabBesideOnlyName`.
