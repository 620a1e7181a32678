# A later command replaced a piped parameter file with its own descriptor's content

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** After `--table /dev/stdin`, a plain `weir resume` emptied the table. After `--table <(A)`, `weir upgrade --other <(B)` made B the table. Both exited with 0.

**Cause.** Each command read the stored path again, although it named a descriptor of the earlier process.

**Fix.** A pipe, device or descriptor keeps its submitted content unless the command names its flag. A new flag with the path of a kept one is refused.

**Cost.** A script that pipes new content into `weir resume` or `weir upgrade` must repeat the flag.

**Test.** `SubmittedFilesTest` and `ConcurrentChangeTest`, whose last step expected the faulty behaviour and now names the flag.
