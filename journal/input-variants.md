# Files as people save them

Small samples were rewritten in the ways that editors, spreadsheets and scripts change files, and each variant went through `bin/weir run`.

| Sample | Variants | Expected result | Refused at start with the cause | Other |
| --- | --- | --- | --- | --- |
| Readings, CSV | 49 | 24 | 3 | 21 with `rejected` rows; 1 with only a header, and no rows |
| Readings, JSON Lines | 23 | 12 | 0 | 10 with `rejected` rows; 1 empty, and no rows |
| Feeder limits, CSV | 45 | 24 | 20 | 1 with only a header, so the default limit applies |

No variant was read as a different number. Exponents, `1.0` and thousands separators stay invalid: a spreadsheet that writes `1.09951E+12`
has already lost digits of the meter's id, and `1.200` is 1200 in one locale and 1.2 in another.
(`1.0` was [accepted later](text-decoding.md#forms-of-saved-files).)

One result was silent. With epoch seconds, `1.0` for integers, or a JSON array, every record became a `rejected` row with the right cause,
but the command exited with 0 and printed only that the job had finished. It now prints each stream's row count, such as `rejected=15`.
Halting above some share of invalid records was not chosen: a job's rows must depend on its input alone, and one bad producer must not stop billing.
