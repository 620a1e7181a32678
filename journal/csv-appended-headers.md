# One rule for a CSV header that is appended to a line

**Problem.** `cat a.csv b.csv` puts the second header on the last line of an export that has no final line end. If that is missed, later rows have swapped columns.
`CsvFile` scored word suffixes, spaces, digits and quotes to tell such a line from a malformed record. The family had 37 bugs, 12 of them regressions:
each fix traded a swapped column for a false halt ([an example](bug-ambiguous-csv-line-is-misjudged.md)). The last was `Bob, 2id,full_name` below `name, id`, which was taken for text with a comma.

| Option | Result |
| --- | --- |
| More scoring | `Smith,David,dsmith` and `Bob,2id,name` have the same form, so no score separates them |
| Halt at every wrong cell count | Stops the meter job at ordinary dirty input |
| Halt at every invalid line that contains all names | Stops at a JSON line in a CSV file, which the meter job must reject |
| Halt at a line with too many cells that contains a field's name | Chosen. The operator sees the line, and resumes with `--on-appended-header reject` |

The flag is a setting, because a halted job must be able to change it, and it alters no row before the halt.

## What the rule needed

- **Malformed quotes.** `1,2,"Doamount,id,note` has three cells if its open quote counts, so every separator of a malformed line counts.
- **Multi-line cells.** In `1,"a⏎b"value,key`, neither physical line has too many cells, and the second is a valid record. The count therefore runs from the first line, and the name is sought in the last.
  Searching all of the lines would halt at any unclosed quote above a repeated header. A last line that is a whole header is exempt.
- **Lines above 1 MiB** were not checked at all. Their last MiB now is.
- **A header after a single cell**, as in `(0 rows)amount,id`, adds no cell. The comparison of whole cells covers it if the line is invalid, or has two of the fields.

## Cost

`Smith,David,dsmith` and `1,"Smith, Bob" Jr,ID` now halt a job with a field `id` until the flag is set.
A join that leaves a valid record, such as `(0 rows)value,key` below `key,value`, needs [a second rule](bug-csv-header-after-footer.md).

A `.tsv` file of one column had the comma as its separator, because its header shows none. It now has the tab.

**Tests.** `CsvAppendedHeaderTest` truncates generated exports at every byte and appends another. It skips a join by the truncated text alone: if that adds no cell, the job has one field, and the second export renames a column.
`FileMisreadTest` has the lines that were found, and `FileInputTest` the verifier's rule.
