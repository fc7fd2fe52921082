# A job keeps the build that started it

## The problem
An image holds cutline's library, and the rank's `LD_PRELOAD`. A job that was resumed after its install had moved started children
without the library: the loader only complains. After a loss, 4b149fb3 exited with 0 and 85 lines for 60 steps. Record version 3 had also
stood for several layouts, so an intact archive was called damaged. Reading old formats would not have been enough, because the old library
wakes up in a restored rank, writes the old journal and speaks the old interface.

## Decisions
**Where the job names its build.** The first plan was a `runtime.json` at the top of `--dir` and the archive. It was not built, since it can
disagree with the record: under `--fresh` on a cluster the old note stays until the new job's first replaces it, and a site's etcd has no
directory at all. A label appended to each record changes in the same rename or swap. `decode` itself refuses another build's unfinished
record, so a case that the handover misses is a refusal and never a misreading. The label also holds what the next job needs of a finished one,
so the runtime can go with the snapshots, and `--once` and chains of segments still work across an upgrade.

**What is stored.**

| Option | Debug build | Verdict |
|---|---|---|
| Whole files | 207 MB | Too much for a thousand tests, some on disks of 256 MB. |
| Hard links | 0 | `cp` over the install changes the job's copy too, and they do not cross file systems. |
| Loadable segments only | 27 MB | Not tried: gfortran's crash handler reads the section table of every library. |
| Everything but `.debug_*` | 35 MB | Chosen. Copying is idempotent, so a stored runtime computes its own name. |

The name is a digest of those bytes, computed by every command. A commit hash or a linker's build id would be cheaper, but does not prove
that the library beside the command is the one it was built with.

**What ranks preload.** A path in `--dir` differs between Slurm steps. One in the archive makes every child wait for a file server that may hang, and
may be `noexec`. A link in `/tmp`, as for `$TMPDIR`, can be taken by another user or removed by a cleaner in a three-week run. So the agent keeps
a sealed `memfd`, ranks have it as descriptor 1004, and the path is `/proc/self/fd/1004`. The price is that a debugger does not find the
library by itself, and that the variable means nothing outside the job.

**No room.** Refusing to start would let a full disk stop a job. The label alone gives safety, so the copy in `--dir` is optional, with a warning. The
archive takes no piece of block 0 without the runtime.

**Machines that have no copy.** The hello carries the digest, so different builds never talk. A machine with no job fetches the runtime from a
seed, and an ssh host gets it on standard input. At first only a started job was offered; then machines that had each compiled their own cutline
could never have started one, so they follow the first seed.

**4b149fb3.** Only its images say which library they name: `config.json` has the latest run's, and an archive has none. Reading an image from the
new build would mean keeping the old record, store and image code for ever, and an ssh launcher has no image to read. So the shipped
build gets a patch. Its agent looks at each image on the way to the restorer, and accepts the named file if every page of its code is in the image, or
if it is the shipped library. The patch also adds `cutline label`, so the new build has no code for version 3. Building it takes 18 CPU minutes, once.

## Found on the way
Two more ways to start a child without the library, both with exit code 0: a second `LD_PRELOAD` at the end of the environment (we looked at the first,
the loader takes the last), and an effective user other than the real one. A node's record of an unknown version counted as no record at all.

An address-space limit with room for the C library but not for ours is a third way, and is refused. The library was first installed in
`lib/cutline/current`, where a command that started in the middle of an upgrade could pair itself with the next build's. The directory now has the
commit in its name, which leaves only two builds of one commit, or two without history.

## The exact rules

[The guide](../docs/guides/upgrading.md) has the common cases. These are the details and the rare cases that it leaves out.

| Situation | What happens |
|---|---|
| `--dir` or `--archive` holds an unfinished job | Every command hands over to the job's runtime, with the same arguments, before it changes anything. A job that failed after a commit, or was refused, counts as unfinished. |
| The job has finished, or you pass `--fresh` | The installed build runs. |
| A replacement machine has another build | It takes the runtime from the archive, or else from a `--join` machine. |
| Machines start a new job with different builds | They all take the build of the first `--join` machine that is up. |
| An ssh host has another build | The launching command sends it the runtime. The host needs some cutline later than 4b149fb3 at the same path. |
| The install is replaced or removed under a running job | The nodes hold the library and the restorer in memory. Ranks and their children preload `/proc/self/fd/1004`. |

Before it hands over, a command checks that the stored files belong to you or to root, that nobody else can write them, and
that their digests are those in the job's record. It runs them from a copy on the machine, so `--dir` and the archive may be
mounted `noexec`. That copy, `cutline-runtime-UID-DIGEST`, goes to the first of `$TMPDIR`, `/var/tmp`, `/dev/shm` and
`~/.cache` that allows programs and has room. It stays for later commands; remove it once the job has ended.

That release, whose `--version` says only `0.1.0`, stored no runtime. `make install` and `make dist` build it from the
repository's history and put it in `lib/cutline/4b149fb3`, and its jobs are handed to it. It carries
`scripts/released/4b149fb3.patch`, which adds the check below and changes no format.

Its snapshots name the library of the install that started the job, `PREFIX/lib/cutline/libcutline.so`. **Leave that file in
place until those jobs have ended.** Later releases keep their own library in `lib/cutline/build-COMMIT`, so an install over the
same prefix does no harm. Every node checks the file at every restore. If it has gone or changed, the job stops with 2, keeps
its commit, and prints the command that puts the file back.

Suspend that release's running jobs before you install over it. They start new nodes from their own command's file, so
`cutline node start` fails once that has been replaced.

`--fresh` over one of that release's jobs may leave `.cutline-*.mark` files in the working directory, which you can remove.

- A disk that has no room for the runtime stops no job. In `--dir` that gives a warning; the archive takes no snapshot until the
  runtime fits.
- A bundled etcd is started by its path, so do not remove an install with one while its jobs are running.
- A rank that passes its environment to a process outside the job, as by `sbatch`, passes on `LD_PRELOAD`. The loader there warns that
  it cannot preload the library, which does no harm; `unset LD_PRELOAD` in that script silences it.
