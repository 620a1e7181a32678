# What the fixes for lost data cost on the record path

The fixes added a branch to each summed record, a look-up of the input to each checkpoint that advances a watermark, and a second pass over an import's totals. Each figure is the median and range of three alternating runs on an idle machine with 32 AMD EPYC cores, at 0b59c3e9 and at af2e1ecd.

| Measurement | Before | After |
| --- | --- | --- |
| `bin/benchmark drain`, verified: million events per CPU-second | 2.37 (2.35 to 2.44) | 2.47 (2.38 to 2.49) |
| `weir run meter` on 20 million generated readings in 8 files: seconds | 5.05 (4.99 to 5.26) | 5.20 (5.07 to 5.49) |
| `weir state import` of 20,000 meters with 960 windows, 8 threads: seconds | 5.93 (5.58 to 8.16) | 6.21 (5.64 to 6.85) |

The ranges overlap, so none shows a change. The lag of a live job, the full reads of savepoints and backups, reads of state, change streams, PostgreSQL and Iceberg were not timed. The journal file of each bug counts its added requests.
