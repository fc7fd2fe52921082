# B1017. On separate machines, messages come late during a snapshot

32 virtual machines of four cores each ran one rank of `traffic --state 256M --messages 300 --rate 300 --meter FOLDER`. The figures are the worst rank's, in milliseconds.

| Run | Summed gaps | Longest gap | Pause by cutline's clock |
|---|---|---|---|
| No snapshot, in eight spans of 5 s | 0 to 58 | 50 | |
| A first snapshot, in four jobs | 2,079; 275; 2,001; 2,619 | 243; 160; 271; 274 | 16; 12; 10; 13 |
| As long just before it | 36; 47; 140; 44 | 53 | |

So **the pause gate fails**, at a load that passes it without snapshots. All long gaps are waits for a message, and begin 0.3 s or more after the cut. In the snapshots, no gap outside MPI began that lasted over 35 ms.

The sums overstate the harm. Each rank paces itself, so after one long gap the ranks are out of step, and wait for each other in every round. That lasts, and it made the five later snapshots of the first job void.
The longest gaps fail the gate by themselves. The pace also hides part of a stop in the rank's own sleep: a SIGSTOP of 150 ms read as 259, 88, 391 and 426 ms, so this load could not have proved a pass.
Flat out (`--messages 600 --rate 0 --work 500000`), the faster machines wait for the slower all the time, and the gate is void. There five snapshots cost 0.61, 0.63, 0.61, 0.58 and 0.09 s, where `cost_ms` said 0.50, 0.61, 0.13, 1.33 and 0.54.

**The cause was not found.** These were tried on 16 such machines.

- A plain copy of 256 MB between all of them, beside a job without snapshots, gave no gap over 20 ms.
- Six more first snapshots had longest gaps of 149, 387, 50, 280, 48 and 54 ms.
- In the last three, another process echoed a byte off the next machine. It waited up to 67 ms after the cuts, but once 64 ms before a snapshot, and never as long as a rank.

Our guess is that the copies, which nothing paces, fill a queue, and that a lost message then waits 200 ms for TCP. Pacing them is the next thing to try.

These first snapshots took 7 to 10 s, of which 3.4 to 4.7 s passed before the cut in the six that we looked at. Later ones took 3 to 5 s.
