# A windowed count with a small heap saturates a slow link

**Found by** a developer, with a script from the independent test of the combiner.

**How it showed.** The median lag was 24 s, where 6e56040 has 1.3 s. With a heap of 1 GiB, the script passes.

**Cause.** Probably the heap limit of a combiner's table (8d6492df): it overflows before any key repeats. That was not bisected.

**Open.** No fix was tried. Without that limit, the tables can exhaust the heap, which is worse.

**Test.** The expected failure `stores/group-limit-saturates-link`.
