# A word that ended with a field's name halted the job

**Found by** the independent test of the fixes to file input.

**How it showed.** A single export halted the job with "contains a second CSV header". Below `name,id`, the line `Smith, David,2` did so instead of being one invalid record.
So did malformed lines with the cells `paid` and `email`, and a valid TSV record with `Billy the "Kid"`. 6e56040 reads these files.

**Cause.** The [search for an appended header](bug-ambiguous-csv-line-is-misjudged.md) counted the end of any word as a whole name. It also took a closing quote for the name's own without checking for the opening one.

**Fix.** A name within a cell, unless it follows a quote, `)`, `]` or a byte order mark, needs the remaining cells to resemble the first header. With it, they must have three and most of its names,
or lack at most one and have only letters, spaces, `_` and `-` in any new name. If they have no other name, a space after only the extra separator marks the word as text. A quoted name needs both quotes.

**Rejected.** Testing only for numbers would still halt at `Smith, David,A17`. Always requiring a second known name would miss `1,xuser,comment` below `note,user`.

**Open.** Some lines still have both readings, and halt the job. For a job of one field below `name,id`, examples are `Smith,David,dsmith` and `"Bob \"B\" David",dsmith`.

**Cost.** A header that starts within a word is missed if it does not resemble the first one and its other cells name too few fields. The rows below it are then read in the old column order.

[One rule](csv-appended-headers.md) has since replaced these scores and their tests.
