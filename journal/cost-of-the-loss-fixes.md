# What the fixes for lost data cost on the record path

The fixes added a branch to each summed record, a look-up of the input to each checkpoint that advances a watermark, and a second pass over an import's totals. Each figure is the median and range of three alternating runs on an idle machine with 32 AMD EPYC cores, at 0b59c3e9 and at af2e1ecd.

| Measurement | Before | After |
| --- | --- | --- |
| `bin/benchmark drain`, verified: million events per CPU-second | 2.37 (2.35 to 2.44) | 2.47 (2.38 to 2.49) |
| `weir run meter` on 20 million generated readings in 8 files: seconds | 5.05 (4.99 to 5.26) | 5.20 (5.07 to 5.49) |
| `weir state import` of 20,000 meters with 960 windows, 8 threads: seconds | 5.93 (5.58 to 8.16) | 6.21 (5.64 to 6.85) |

The ranges overlap, so none shows a change. The lag of a live job, the full reads of savepoints and backups, reads of state, change streams, PostgreSQL and Iceberg were not timed then. The journal file of each bug counts its added requests.

## All fixes of the round, at bc513d5b

Each figure is one of three runs on a machine with 32 AMD EPYC vCPUs, on which several of these benchmarks ran at once on disjoint vCPUs. The host's speed rose by about 15% during the series, so compare runs by their position.
The meter job's and the orders' output was verified; that of the other paths was not.

| Meter job | a58c177 | 0b59c3e9 | bc513d5b |
| --- | --- | --- | --- |
| Live, in turns: thousand events per CPU-second | 147, 152, 171 | 292, 307, 347 | 264, 287, 337 |
| Live, at the same time | | 298, 335, 317 | 291, 323, 320 |
| Its worst lag, s; every median was 0.76 | | 1.31, 1.31, 1.31 | 1.51, 1.36, 1.36 |
| Drain, in turns: thousand events per CPU-second | 1,177, 1,181, 1,279 | 1,862, 1,909, 2,179 | 1,766, 1,839, 1,813 |
| Its wall time, s | 21.9, 21.9, 20.4 | 16.3, 17.4, 17.1 | 18.0, 19.6, 19.8 |
| A drain of 40 rounds on 3 vCPUs of a shared machine, two pairs | | 1,649, 1,565 | 1,827, 1,619 |

```sh
bin/benchmark live --cores 4 --skew 0.01 --seed 4421 --warmup 55s --duration 30s -- --parallelism 16
bin/benchmark drain --cores 6 --meters 1000000 --rounds 128 --seed 4421
```

The series at the same time measured 25 s. It shows a cost of about 2%, which is within the noise, and 0.05 s more lag at worst in two of three pairs.
The series in turns shows 5 to 7%, and a drain that is 2 s slower, but it is biased: the drain of a58c177 ran beside bc513d5b, and its lighter live load beside 0b59c3e9.
The short drain shows no cost. **So the drain's cost lies between nothing and about 5%, and was not settled.** Weir is still 1.9 times as efficient as a58c177 live, and 1.5 times in the drain.

On twelve workers with delayed links and paused processes, [the ranges of all lags overlap](steady-publication.md#changes). That scenario used 2%, 1% and 2% more CPU time for an event.

| Other paths | 0b59c3e9 | bc513d5b |
| --- | --- | --- |
| Nexmark 5, 40 million events on 3 vCPUs: CPU s | 28.7, 24.4, 20.9 | 24.7, 24.3, 22.7 |
| Nexmark 15, 30 million | 29.9, 26.5, 19.9 | 26.9, 28.3, 25.2 |
| Nexmark 16, 5 million | 40.5, 26.7, 24.3 | 28.0, 26.2, 24.9 |
| `weir run meter --parallelism 256`, whose credits wait 6 ms longer, on 10 million readings and 4 vCPUs: wall s | 9.8, 9.0, 7.6 | 10.5, 8.9, 7.0 |
| `bin/benchmark orders --orders 5000000`: thousand events per CPU-second | 242, 265, 298 | 283, 267, 299 |
| `weir run meter` to Parquet, 4 million readings with a window each: CPU s | 20.8, 21.0, 18.9 | 19.8, 19.4, 18.4 |
| `bin/benchmark iceberg --rows 2000000`: write, ms | 428, 597, 407 | 504, 511, 402 |
| Its begin and commit, ms | 261, 336, 293 | 350, 349, 302 |
| **A copy of 2 million Debezium events: CPU s** | 19.0, 16.8, 16.5 | **26.9, 26.0, 24.6** |

Only Debezium's ranges are apart. The combiner's limit and the frontier announcements, which the meter job and those Nexmark queries use, show no cost beyond that noise.

### Debezium

The job is `DebeziumCopyJob` of the known issues, on a file of creates with PostgreSQL's usual `source` of 12 fields. The checks parse that object a second time for `txId` and `lsn`, and keep each key's last image.
A sixth of the profile was the look-up of names, because each unknown one was normalized into a new string. `FieldNames` now rules most out by a hash, which applies to all nested JSON.

| CPU s, at the same time | 0b59c3e9 | bc513d5b | With that change |
| --- | --- | --- | --- |
| Three runs | 16.8, 16.8, 15.8 | 25.2, 24.3, 20.9 | 21.9, 22.4, 18.4 |

That wins back about a third of the cost, and **30% remain**. The second parse is still a sixth of the profile. Avoiding it needs formats that declare their nested fields, so that one pass reads them.

### The opening batch

Commit 7cf6530d had no proven gain. It needed no revert: ccbe2dfb had [measured and removed it](slow-broker.md#results) before 0b59c3e9.

## With the changes for lag, at c70ffe53

The versions alternated on a machine with 32 AMD EPYC vCPUs and no other work, and all output was verified. The commands are those above, but `live` measured 25 s.
The drain ran alone. `live` had 7 vCPUs, beside [the two failure loads](recovery-warm-up.md#against-0b59c3e9) of the same version on the others.

| Meter job | 0b59c3e9 | c70ffe53 |
| --- | --- | --- |
| Drain: thousand events per CPU-second | 1,506, 2,176, 1,483 | 2,056, 1,521, 2,145 |
| Its wall time, s | 18.5, 12.6, 18.6 | 14.0, 17.5, 13.2 |
| **Live: thousand events per CPU-second** | 288, 291, 301 | **263, 251, 278** |
| Its median lag, s | 0.81, 0.77, 0.77 | 0.82, 0.82, 0.81 |
| Its worst lag, s | 1.71, 1.41, 1.47 | 1.71, 1.47, 1.37 |
| Seconds that all vCPUs together waited for the host, in all four benchmarks | 104, 83, 144 | 32, 119, 1 |

**The drain's cost is still not settled.** Each version had runs near 1,500 and near 2,100, and the slow ones were those with the longest waits for the host. The best runs differ by 1.4%. The medians do not show a gain.

**A live load processes 8 to 14% fewer events per CPU-second,** and the ranges are apart, although 0b59c3e9 waited longer for the host in two pairs. At bc513d5b the cost was 2 to 7%.
The cause was not profiled. The failure loads' CPU time shows no such cost: 49, 52 and 44 s against 45, 52 and 44 s for the light one, and 106, 113 and 100 s against 98, 108 and 94 s for the heavy one.

Four more series ran side by side on 8 vCPUs each of another machine. Its figures are lower: 252552d2 alone did 196, 193 and 202 there. Each had the `live` command above and the three versions in turn, the newest first. All output was verified.

| Version | Thousand events per CPU-second |
| --- | --- |
| 0b59c3e9 | 230, 213, 236, 216 |
| bc513d5b | 200, 210, 207, 220 |
| 252552d2 | 195, 189, 208, 193 |

**The round as a whole costs 11 to 15%,** about half of it before the changes for lag. None of it has been won back.
In 30 s, the engine's CPU time rose from 26.9 to 28.8 and 30.7 s. No thread dominates: the compilers, the collector, the control and network threads and the tasks each added 0.4 to 0.7 s. The median lag rose from 0.79 to 0.87 s.
