# One simulated run exceeds the bound on the lag

**Found by** the simulator, in 1 of the 3,000 seeds from 50000, at 5b8092b1.

**How it showed.** In seed 52368, input was not visible after two intervals of 673 ms. The job has 1,029 bytes for staged output. One checkpoint took 0.73 s, and one publication 1.2 s.

**Cause.** That budget holds no row, so each row is spilled as an object of its own, and its publication takes about 4 ms. Checkpoints had about 70 rows, and then 294, which took 1.2 s.

**Not a fault of a real worker.** Its budget is an eighth of its heap, 16 MiB in the smallest supported one. The run is overloaded, which the bound excludes.
The simulator's check waives the bound only for small state memory. It was not loosened, so this seed still fails.
