# A CSV line that may be a record or an appended header was misjudged

Found while fixing the finds of the independent test of the fixes to formats.

**How it showed.** An export had no final line end, so the next export's header shared its last line. After `(0 rows)role,user` and `1,2,"Doamount,id,comment`,
rows were read in the old column order, with exit code 0. `2,20,keynote,"form "B" too, ID, photo"`, which holds no header, halted the job.

**Cause.** Three patches each searched for one form of such a line, with its own way to count names. Two of them split within quotes, and then trusted the cell count.

**Fix.** The end of a line, from a field's name, is judged as if it were a line of its own. A malformed line is also parsed backwards, because an appended header
is well-formed whatever precedes it. One name then halts the job where it would in a well-formed line with too many cells.

## Bytes with two valid readings

No rule can both read every single export and notice every appended header:

| Header | Line | As one export | As two | Result |
|---|---|---|---|---|
| `user,role` | `carole,user` | Carole is a user | `ca`, then `role,user` | A record |
| `user,role` | `"a""role",user` | The user `a"role` | `"a"`, then `"role",user` | A record |
| `user,role` | `12" role,user` | The user `12" role` | A multiline cell ends, then ` role,user` | A record |
| `user,role,note` | `carole,user,comment` | A record with a note | `ca`, then a header that renames `note` | A record |
| `user,role` | `(0 rows)role,user` | The user `(0 rows)role` | A footer, then `role,user` | A halt |
| `id,cents,note` | `1,2,"form, ID, photo` | A truncated record | `1,2,"`, then `form, ID, photo` | A halt |

A header is also missed within a truncated quoted cell that a quote of a later row happens to close, since valid cells may hold such lines.

**Open.** In the first four forms, a real header is missed, and later rows have swapped columns. A line above 1 MiB is not checked at all.
A header that starts within a word and has several new names [may be missed too](bug-word-suffix-in-csv-record-halts-job.md).

**Attempts.** Halting at every possible header [stopped valid files](bug-valid-row-taken-for-appended-header.md). A digit before the name was rejected as a sign of a header, because
random tokens end so. The first version of the fix missed headers of one field after a quote, which the property test found.

**Cost.** The last two forms now halt also when they are records. The code is 65 lines longer than the patches were.
A record of six cells took 895 ns of CPU time instead of 951 for a job of four fields, and 678 instead of 685 for one field. Those are medians of five alternating runs on a busy machine, and their ranges overlap.

**Tests.** `CsvAppendedHeaderTest` truncates generated exports at every byte, appends another, and compares the rows with the generated ones. It omits the joins of the first four forms.
It also reads malformed lines without a possible header. Of 3,000 seeds, the old code failed 659 and 559, and the new code none. `FileMisreadTest` has the lines that were found.
[One rule](csv-appended-headers.md) has since replaced these scores.
