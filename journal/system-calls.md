# One table for every system call

## The problem
cutline overwrote some 140 functions of the C library, and whatever it did not know went to the kernel. A line that was appended by inline
assembly, by a child that made its own system calls, or through a second C library under `dlmopen` came out twice after a restore, with exit
code 0. The list of functions came from one disassembly of one build of glibc, and nothing checked that a function had room for the jump.
Three mechanisms in four crates did the interposing, and nobody could say what cutline did with a given call.

Now [one table](../docs/system-calls.md) has a row for each of the 385 system calls, and a call with no row is refused. That is only worth
something if every call reaches the table, and the rest of this page is about how they do.

## Catching every call
| Way | Why not, or why |
|---|---|
| More overwritten functions | It cannot see inline assembly, and the list differs between builds of glibc. |
| `ptrace` | It costs two context switches for each call, and takes the debugger's place. |
| seccomp | The filter outlives `exec` and our handler does not, so a child dies of `SIGSYS` in its loader. It also breaks setuid programs. |
| Syscall User Dispatch | It is cleared by `exec`, needs no privilege, and traps by the address of the instruction. We use it. It needs Linux 5.11. |

The kernel lets one range of addresses through. The prototype let through everything from our library to the C library, which on a real
model includes its MPI. We let through our own code alone, and use no selector byte, so nothing in the program's memory can switch the
trap off. The price is that the C library's own 500 `syscall` instructions would all trap, including the `futex` calls that it inlines
into every lock and barrier. A trap costs over twenty times what the cheapest call does.

So those instructions are rewritten at launch. A `syscall` has two bytes and a jump needs five, so the jump replaces an earlier instruction,
and a stub repeats the instructions in between. We first took only a single instruction of five bytes or more, which is safe whoever jumps
where. That left 22 of 438 places, nine of them in barriers and condition variables. With runs of shorter instructions that no jump leads
into, and with displacements adjusted, two are left, and both only end a thread. With the table behind every instruction, about a hundred of
the overwritten functions could go, together with our copies of what they did around their call.

The same pass gives the check for kernels before 5.11: every `syscall` instruction is in an overwritten function, is rewritten, or makes a call
that needs nothing. Otherwise the rank is refused.

We had not expected GCC's OpenMP runtime to make its `futex` calls by inline assembly, once or more at every barrier. Rewriting every
library at launch would cost each process the time to read all of its code, and would miss those that are loaded later. Instead an
instruction is rewritten after its sixteenth trap, if its call only waits, wakes or yields.

## What it costs
These are nanoseconds for one call, from [`benches/calls.c`](../crates/rank/intercept/benches/calls.c), each the least of 600 rounds. They are
rough: the machine had a load of about 28 on 32 cores, and the earlier cutline (653b2d1) was built with less optimisation.

| | Plain | Before | Now |
|---|---|---|---|
| `getuid` | 114 | 112 | 151 |
| `sched_yield` | 437 | 431 | 464 |
| `brk` | 141 | 138 | 182 |
| `futex`, inside the C library | 195 | 197 | 234 |
| `futex`, by inline assembly | 182 | 187 | 231 |
| An OpenMP region of one thread | 295 | 322 | 365 |
| `madvise`, which has a handler | 443 | 465 | 555 |
| `write` to `/dev/null` | 179 | 286 | 310 |
| `sigprocmask`, with one pointer checked | 130 | 153 | 370 |
| `stat`, likewise | 633 | 779 | 1,005 |
| `getuid`, by inline assembly, and so trapped | 105 | 103 | 2,343 |
| Starting `/bin/true` | 570,000 | 1,930,000 | 2,570,000 |

A call that passes costs 30 to 50 ns more. Our first version saved the vector registers and called the table for each of them, which cost
60 to 75 ns, so such a call is now made at once, after one look at an array. The decoder, iced-x86, adds about 130 kB of code.

A pointer that our code is going to read is checked first, by a system call that touches its page and does nothing. Catching the fault
instead would have been free, but would have taken `SIGSEGV` away from every program for good. The check for writing cost about 350 ns, so
`getrusage`, which Fortran's `cpu_time` uses, leaves its pointer to the kernel.

## Calls that cannot be made from a handler
A trapped call is made inside the handler, because only the signal frame holds all of the caller's registers. But `rt_sigreturn`,
`sigaltstack`, `vfork` and a new thread's `clone` need the caller's own stack. For these the handler returns to a `syscall` instruction
of ours. After it no register is free to hold the way back, and the child of `vfork` overwrites its parent's stack, so each calling
place gets a trampoline of its own, with its address in a static table.

Go runs system calls on stacks of a few kilobytes and gives its handlers a larger one, while other programs do the opposite. Our handler
therefore uses the alternate stack exactly when the program asks for that for its own `SIGSYS` handler.

## What went wrong
- Waits are repeated after `EINTR` unless one of the program's handlers has run, and only a rank counted those. Once the table applied to
  children too, `timeout` waited for ever. The census found that, and no test had.
- Two OpenMP threads reached their sixteenth traps together, and the one that found the other at work never tried again.
- We built glibc 2.34 and 2.42 and ran on them. In 2.34, `__read_chk` makes a `read` of its own, which the old list would have missed. In 2.42,
  a thread in `pthread_cond_wait` could not be cancelled, because that version decides by the thread's address, which was now in our code.
  And a decoder that had been built without AVX, to save 40 kB, saw a `syscall` in the middle of a `vmovdqu`.

## The census
Each program ran under `strace` with its stock MPI, and again under cutline with a snapshot every 700 ms. None was refused. Where a rank was killed twice, the
files were those of the plain run, apart from logs with timings and GROMACS's own checkpoint, which holds a date and the log's checksum. A kind is a call, or a command of
one. Five calls of polling loops were not traced: `sched_yield`, `poll`, `epoll_wait`, `getrusage` and `clock_gettime`.

| Program | Kinds | Killed twice |
|---|---|---|
| LAMMPS | 84 | yes |
| HPC Challenge | 84 | yes |
| GROMACS 2022, with two threads a rank | 87 | yes |
| OpenFOAM 1912, `icoFoam` | 87 | yes |
| WRF 4.3 with NetCDF-4 | 88 | yes |
| MITgcm, coupled | 85 | yes |
| MOM6, ocean only | 86 | five node losses; see below |
| NetCDF-4 over HDF5, and PnetCDF | 89, 88 | no; the test suite does that |
| Python with numpy, mpi4py, sqlite3, asyncio, a process pool and subprocesses, on Open MPI 4.1, Open MPI 5 and MPICH | 115, 114, 105 | yes |
| `bash` as a child, with coreutils, `tar`, `gzip`, `xz`, `perl`, `gcc`, `ip` and Go's `etcdctl` | 134 | yes |

Together, without MOM6, they made 178 kinds. The models add at most a handful to what their MPI's start-up makes.

| Rule | Kinds | Which |
|---|---|---|
| passes | 40 | Questions about ids, terminals, file systems and network interfaces; `futex` waits and wakes |
| translated | 39 | Ids, waits, reads, `stat`, threads and children |
| saved and restored | 44 | Descriptors, signals, timers, limits, `mbind`, `set_mempolicy`, `MADV_HUGEPAGE`, `setpriority` |
| journalled | 31 | Writes, names, modes, times, extended attributes, `FICLONE`, `copy_file_range`, `sendfile` |
| hint | 3 | `fadvise64`, `fchown`, `fchownat` |
| missing | 1 | `kcmp`, by stock Open MPI 5 |
| refused if held | 13 | Sockets and their options |
| refused | 7 | System V shared memory, `process_vm_readv`, `process_vm_writev`, `ARCH_SET_FS` |

The last row, and most of the sockets, come from the stock MPIs' own transports, which cutline replaces, and from the loader before any library has
started. Intel MPI was not traced, but passes its twelve tests under the table. The rows for Lustre's requests have never met a Lustre.

MOM6 (f21e9ea, with FMS 2023.03, gfortran 12 and Open MPI 4.1) was run later, under cutline 584e00a, and nothing was refused. The case was its own `tc2`,
enlarged to 24 by 20 by 40 cells, for 30 days on 4 ranks, with NetCDF diagnostics and a restart file every two days. After five node losses, with
a snapshot every 2 s, 66 of its 68 files were byte for byte those of a plain run. We then ran it as two segments of 15 days by the same command, with
two losses in each. In between we moved the restart files to `INPUT` and edited `input.nml`. Of 72 files, 70 were those of a plain chain. Both times
the other two were `CPU_stats` and the log, which hold timings.

## An error is not an answer
`tests/tests/files/classification.rs` makes each call fail in turn by which cutline finds out what a file is, while a program overwrites, appends,
maps and renames, and then rolls the job back. Before the file journal's classification returned errors, a failed `fstatfs` left a write
out of the journal. Afterwards all 236 such jobs ended with the plain run's files.

## What is left
- Other libraries' constructors run before ours, so what they write to files in a new process is not journalled. Linking with `-z initfirst`
  would put ours first, but also ahead of the C library's.
- A second C library reads the clock from the vDSO, and so sees the machine's clock and not the program's.
