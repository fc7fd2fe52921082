# B1472: An `open` with `O_NONBLOCK` fails on cutline's lease (fixed)

**Found by** independent testing that held a record of file calls against a plain run's.

**How it shows.** One rank empties a local file of 1 MiB or more that is older than the cut, while another opens it with `O_NONBLOCK`. Between 65 and 110 of 900 such calls fail, and none under `mpirun`.
No fault is needed. A program that does not check ends with 0 and lacks bytes. 882756b8 has it too.

**Cause,** from reading. `rank/emptying.rs` takes a write lease, and `rank/opening.rs` passes the kernel's `EWOULDBLOCK` on to the program.

**Fix.** After that error, `open` tries again if the file is large enough for such a lease, or has just been replaced.

**Cost.** It cannot tell whose lease it is. So on a file of 1 MiB or more it also waits for another program's, as an `open` without the flag would. The kernel ends that after 45 s.

**The case** is `b1472_open_meets_cutlines_lease.py`.

**What failed.** The first fix kept a whole `stat` on the program's stack, and `a_file_call_fits_the_classic_signal_stack` failed.
