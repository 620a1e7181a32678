# An import accepted totals whose windows were missing

**Found by** an independent test of defaults.

**How it showed.** `--totals` counted 120 readings, and `--windows` had 60. The others were sent again, and billed twice (`defaults/import-omitted-window-billed-again`).

**Cause.** The import checked only that a window's month has totals.

**Fix.** In each month that overlaps the retention, a meter's windows must add up to its `reading_count`. Where the retention begins within a month, the missing readings may be expired ones, which only the user knows: the import needs that month's older windows, or `--windows-cover-retention`. Without `--windows`, all windows up to the watermark count as expired.

**Rejected.** A table of counts on the heap would grow with a range's meters, so the count is kept in the meter's row, and the totals arrive again after their month's windows. Energies are not compared, because an old system's adjustments bill nothing twice. Rejecting readings of absent windows as expired would lose the usual backfill of a meter that was offline.

**Cost.** `--totals` is read twice. Most imports with windows need the flag or more rows. After an import without windows, a late reading from before it is rejected as `expired`.

**Test.** Two tests of `MeterImportTest`. Two others had totals that their windows contradicted, and now have consistent ones.
