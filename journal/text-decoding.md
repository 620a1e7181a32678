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
- Records with a text field or an unknown JSON field always take the library path.
- FastCSV parses one line at a time. Reading a whole file with it would let one unclosed quote consume the following records, and gives no byte positions.

## Forms of saved files

72 variants of a CSV and a JSON Lines sample were run. Separators, `sep=`, titles, case, quoting, line endings and byte order marks
give the clean file's result. Spreadsheet number formats give an invalid record that names the field, the value and the cause.
Converting them was rejected: `1.250` is ambiguous, and `1.79900E+12` has lost digits. Times in seconds decode as integers; the job's range check has to reject them.

Skipping titles could silently skip data, as in two concatenated files of which the first has no header. A valid record above the header is therefore refused.
