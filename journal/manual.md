# Running the manual as a new user

## Problem

The pages were written beside the code, in shells that had JDK 25 as `JAVA_HOME`, and nobody had run them in order on a fresh clone.

## What failed

| Page | Failure | Fix |
| --- | --- | --- |
| Examples, state | `./mvnw` on an older default `java` ended with "Unrecognized option" from `.mvn/jvm.config`. Only `bin/` and `scripts/` searched for the JDK | `mvnw` sources `scripts/find-jdk`. A second wrapper script was rejected, because users type `./mvnw` anyway. Repeat the line when the wrapper is regenerated |
| HTTP API | The example asked `coordinator-1`, which was the standby in the documented cluster | It asks for the leader first |
| Testing | The sample needed AssertJ and a job that no page defines | It uses the project of "Writing jobs" |
| Aging state | The second job had the name `meter`, which the cluster of the command-line page already holds | It has its own name |
| Operations | Generated meter ids are sparse, so the key `1234` showed only nulls | The page says what a null means |
| `weir run --help` | It listed neither `--input` nor `--output`, which belong to the job | A footer lists them |
| `weir status` on an ended `weir run` | It advised `weir cluster start`, which refuses that directory | It names `--http-port` and `weir state` |
| `weir generate` into an existing load | With more partitions or another format it added files, after which that input's job could not resume | All files are checked before the first is written |

## Left as it is

- `weir run --input readings meter` takes `readings` as the job, because the parser cannot know which of a job's flags have values. The error now says that `JOB` comes first.
- The reference checker repeats the job's defaults, decoding and loopback test on purpose: it shares no code with what it checks.
- Nearly all remaining reports of repeated code in the command and the tools are option declarations.

`CodeSampleTest` compiles the project of "Writing jobs". No test runs the pages' shell commands; `SeparateProcessesTest`,
`ClusterCommandTest` and `RunCommandTest` run the same commands on free ports.

## Making it shorter

With the new features the manual had 50,063 words by `wc -w`, against 45,542 at `2600439c`. Most of the excess retold the branches of the code: what each request of the store does, each state of a lost Kafka transaction, each kind of spill.
Those pages now give the rule, its reason and its limit, and name the class. About 1,900 words moved out of the manual, beside the code that they describe: the table of each guarantee's tests, and the flags of the benchmarks. Past runs moved to [earlier-performance.md](earlier-performance.md).
