# Scheduling tasks on threads

Tasks are actors that run in slices of 2 ms. The first scheduler was one FIFO queue for all threads, so a task changed its thread at nearly
every slice. A profile of the drain put 18% of the CPU in the combiner's table, which is small but was never in the cache of the core that ran it.

Method as in throughput.md: CPU seconds for 256 million events, three variants at once on 8 of 32 vCPUs each.

| Option | CPU s |
| --- | --- |
| One FIFO queue | 219, 212, 214 |
| One FIFO queue, 8 ms slices | 185, 224, 211 |
| **Sticky threads**: steal after 2 ms when idle, after 30 ms when busy | 186, 191, 196 |
| Sticky threads, 8 ms slices, steal after 8 ms | 180, 202, 216 |
| Sticky threads, 5 ms slices, steal after 10 ms (a later commit, whose default took 182 to 187) | 203, 170, 175 |

Sticky threads save 11%. Longer slices show no clear gain and delay barriers, so they stay at 2 ms.

Not built: a fixed thread for each task, under which a slow or hot task would hold up the others on its thread; and `ForkJoinPool`, in which a
task that resubmits itself is preferred over submissions from network threads.
