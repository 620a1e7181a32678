# Decoding JSON and CSV records

**Problem.** One Jackson parser for each record costs 440-590 ns, several times the cost of the state update that follows.

Thread CPU time for each record, over 1 million five-field readings; three runs each, on a shared AMD EPYC machine.
Compare within a column only: the second was measured under more load.

| Option | First measurement, ns | Second, ns |
| --- | --- | --- |
| One Jackson parser for each record | 376-407 | 659-673 |
| One reused non-blocking Jackson parser, with no validation | 307-326 | 461-493 |
| Fast path, one byte at a time | 189-211 | |
| Fast path, 8 bytes at a time for names and digits | | 237-241 |
| File source, JSON Lines, with reading and checksum | 308-317 | 249-290 |
| File source, CSV | 138-164 | 121-143 |
| File source, CSV with every cell quoted | 1,072-1,258 (FastCSV) | 138-157 (fast path) |

- **A reused parser** gains only 20-30%, and a truncated record leaves it inside an object, so one record could change the result of the next. Rejected.
- **Chosen:** a fast path for records of plain integers. It never rejects: all other records go to Jackson or FastCSV.
  Property tests compare both paths on randomly edited records. It takes 0.36 of Jackson's time; the first version took 0.53.
- Wrong guess: the byte-wise fast path would take about 60 ns. Even the word-wise one is far from that, and it was not profiled.
  The decoder benchmark reads a million separate arrays, so it includes cache misses.
- CSV records with a text field always take the library path. JSON records did too, until the change in live-cost.md.
- FastCSV parses one record at a time. Reading a whole file with it would let one unclosed quote consume the following records, and gives no byte positions.

## Forms of saved files

72 variants of a CSV and a JSON Lines sample were run. Separators, `sep=`, titles, case, quoting, line endings and byte order marks
give the clean file's result. Spreadsheet number formats give an invalid record that names the field, the value and the cause.
Converting them was rejected: `1.250` is ambiguous, and `1.79900E+12` has lost digits. Times in seconds decode as integers; the job's range check has to reject them.

Skipping titles could silently skip data, as in two concatenated files of which the first has no header. A valid record above the header is therefore refused.

`24690.0` is now an integer, because pandas writes a column with one empty cell that way. `24.000` stays invalid in a cell or a string, and so does a
zero fraction from 2^53 on, where the `double` that was printed may have lost digits. A second run of 124 variants, 52 of them with a time and a text column,
misread no value; 84 gave the clean result, 3 were refused at start, and the rest had invalid records or no rows.

## Line breaks in quoted cells

**Problem.** Each line was a record, so `Flat B,12,High Street` inside a quoted address became an order.

| Option | Outcome |
| --- | --- |
| Look ahead up to the 1 MiB record limit | The inner lines of a longer cell would still become records |
| Halt at an unclosed quote | One stray quote would stop a file of integers for good |
| **Scan for the closing quote with no limit and no buffer, and return to the second line if the record is malformed** | Chosen |

The scan gives up at the first cell too many, so hostile quoting costs at most one pass for each column. The first version scanned each line that had a quote,
and took 996-1,208 ns for a record with a text cell, against 604-999 ns before. Now only a line that FastCSV cannot split is scanned.

## Recurring headers

Concatenated exports repeat their header, and rows below one with another column order were read into the wrong fields. A header with the same cell count
now applies to the rows below it, and its position is saved. One with another count halts the job: `cat` joins an unterminated last row and the next header
into one line, which cannot be told from a header with additional columns.

A position of version 1 does not say which header applies, and may lie inside a quoted cell. The file is therefore read up to it once. If a line break or
another column order lies before it, rows were already published wrongly, and the job halts.

## Memory

- Jackson's table of canonical field names limits their number, not their bytes, so 5,000 names of 40 KB exhausted a 256 MiB heap. Without the table,
  Jackson decodes bytes through a reader that replaces malformed UTF-8 silently, so the record is decoded and checked first.
- Each open file kept a buffer of 128 KiB to 1 MiB and the strings of its last record: 30 files with 600 KB records exhausted a 24 MiB heap.
  A task now keeps 2 MiB of buffers, and other files read again at each turn.

Thread CPU time in ns for each record, with reading; three alternating runs, each the best of six passes, on a machine at a load of 25 on 32 cores.

| Input | Before | After |
| --- | --- | --- |
| CSV, integers | 129-141 | 137-160 |
| CSV with a quoted text cell | 711-1,160 | 770-965 |
| JSON Lines, integers | 190-193 | 180-250 |
| JSON Lines with a text field | 572-832 | 620-1,107 |
| 100 CSV files in one task, 256 records at a turn | 139-156 | 166-188 |

Only the last difference exceeds the noise. It is the price of the bound: one more open and read at each turn.

## Gzip

| Option | Outcome |
| --- | --- |
| Decompress to a temporary file | Gives random access, but needs disk for the whole input at each recovery |
| Close the decompressor between turns | Each turn starts from the first byte, which is quadratic |
| **One open decompressor for each unfinished file, and at most 1,024 for a task** | Chosen; 259 ns for each CSV record |

Going back beyond the buffer decompresses from the start. That happens at a resume, and after an unclosed quote or a CSV line of more than 1 MiB.
The JDK's `GZIPInputStream` takes a damaged header of a later member for the end of the file, which would lose records silently, so Commons Compress is used.
The first start decompresses each file once, because its checksum comes after its records.
