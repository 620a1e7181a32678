# A CSV line that may be a record or an appended header is misjudged (open)

Found while fixing the finds of the independent test of the fixes to formats.

**How it shows.** An export has no final line end, and the next export's header shares its last line. With one whole field name, that line can have the form of a record:

| Header | Line with a header | Record of the same form | Result for both |
|---|---|---|---|
| `user,role` | `(0 rows)role,user` | `(admin)role,user` | A valid record, for a job of strings |
| `id,cents,note` | `1,2,"Doamount,id,comment` | `1,2,"form,id,photo` | An invalid record |
| `id,cents,note` | `1,"2"x,"Doecents,id,comment` | `1,2,"a "fee" in cents, ID, photo"` | A halt |

After the first two headers, the rows are read in the old column order, with exit code 0. For the third record, the halt is needless.

**Cause.** The file does not mark where an export ends, so the line cannot tell which reading is right.

**Attempts.** Halting at the first form [stopped valid files](bug-valid-row-taken-for-appended-header.md), and at the second [a job with one invalid record](bug-one-name-in-malformed-line-halts-job.md). Continuing at the third would publish wrong rows.

**Workaround.** Save each export as a file of its own, with RFC 4180 quoting.

**Tests.** `header-after-footer-swaps-columns`, `header-after-unclosed-quote-swaps-columns` and `two-names-in-malformed-line-halt-job` in `system-tests/known-issues/files`, which are expected to fail.
