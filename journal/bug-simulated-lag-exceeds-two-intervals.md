# One simulated run exceeds the bound on the lag

**Found by** the simulator, in 1 of the 3,000 seeds from 50000, at 5b8092b1.

**How it showed.** In seed 52368, input was not visible after two intervals of 673 ms. The job has 1,029 bytes for staged output. One checkpoint took 0.73 s, and one publication 1.2 s.

**Open.** The cause was not traced, and it is not known whether 6e56040 has it.

**Test.** None. A seed's schedule changes with each change of a message.
