# Running on a centre's own software

Most climate centres have glibc 2.28 or 2.31 and an MPI that cannot use libfabric. Of 46 rows of real builds, 30 worked.
[docs/reference/supported.md](../docs/reference/supported.md) has the present state.

## A C library of several parts

Before 2.34, `write`, `open64` and fourteen more have a second copy in libpthread. A trial that patched only the first gave exit
code 0 and four wrong files. Now every copy is patched, and each of libc, libpthread and librt is searched for `syscall` instructions.
librt is loaded at the start for that. `fork` needed nothing: its inline `clone` is one of those instructions.

libpthread is linked `-z initfirst`, and the loader honours only the last library with that flag.

| Way to start first | Verdict |
|---|---|
| Preload libpthread ahead of a second, tiny library | Moves libpthread's `open` ahead of the program's own wrappers, and every script that sets `LD_PRELOAD` would have to keep the order |
| Export `__gmon_start__`, which most libraries call as they start | Most is not all |
| Start from inside libpthread's constructor | The arguments are not to be had there without `dlsym`, which allocates before the C library has started |
| **Append our constructor to libpthread's list**, from a call of `__getrlimit` that it makes first | Chosen. If that call does not come, the rank is refused as before |

The existing tests, built against 2.28, found four things that the matrix's one row did not:

- libpthread turns deadlines into timeouts with the public `clock_gettime`, so it is given the machine's clock.
- The library's constants lie in its code segment, and two bytes of them passed for a system call.
- Its `realpath` calls `lstat` on `/proc/PID/exe`, which was not translated after a restore.
- Our file code called `realpath`, and so `malloc`, under a lock that `fork` takes after `malloc`'s. That could hang on any glibc.

## The swap

| Way beneath an MPI without libfabric | Reaches |
|---|---|
| Stand in for UCX as well | No Cray MPICH, no `ch3`, no libfabric that is linked in |
| Add Open MPI's `mtl ofi` plug-in to the site's build | No MPICH; and structures differ with `configure`'s options, as for CUDA |
| **Preload a bundled MPI** | All of those. Chosen |

The check is the loader's own, with `LD_BIND_NOW` and `LD_WARN`, run with the swap and without. It needs cutline's library
preloaded too: at first it judged the bundle against the machine's older libfabric, and refused every MPICH.

No packaged Open MPI 4 would do. The wheel is built without `dlopen`, and so without the Flux plug-in by which version 4 reaches
cutline. conda-forge's have no libfabric, and Debian 12's needs glibc 2.34. So it is built from source. Version 5's wheel has no
Fortran bindings, and conda-forge's hwloc brings 30 MB of XML and Unicode libraries, so the bundle takes a part from each.

Fortran from any compiler but gfortran is refused. Intel's `.true.` is -1 and any even number is false, so `MPI_LOR` in a library
that was built for gfortran could give a wrong answer silently. No such compiler could be had to show otherwise. This shuts out many
real models, and is the first thing to lift: it takes bundles built by those compilers, and a machine to try them on.
