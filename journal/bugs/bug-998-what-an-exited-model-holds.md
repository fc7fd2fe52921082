# B998, B1005: What an exited model still holds (the locks are fixed; its file and its memory are a limit)

A `flock` lasts as long as any mapping that was made through its descriptor. A model that has exited stays to be saved, itself or as an [heir](../process-trees.md), and it kept its mappings.

**The lock (fixed).** A script beside the job was denied the lock, and another rank that waited for it hung, with no wrapper too. The first cure stopped the job when the rank's own step was denied.
Now the exit takes away the program's mappings of every file that a process of its rank has locked, and that stop is gone. Taking away all mappings of files was rejected: an allocator may keep the heap in one, which the checkpointer still reads.

**B1005 (fixed).** Found by reading. A restore takes only the locks that a descriptor shows, so one that was held by a mapping alone was lost. A process now notes the locks of a mapped file's descriptors as it closes them.
If at a cut `/proc/locks` has such a lock more often than the open descriptors do, the process cannot be saved. The first version did not ask `/proc/locks`, and refused the random file tests,
which map a file through one descriptor and lock it through another. Taking the lock again was rejected, since the kernel does not say through which descriptor a mapping was made, and a lock too many is a hang.

**The program's file and the memory.** The heir keeps both. A write to that file by the job itself ends it with 2 and the cure, and the job's processes do not find the heir in `/proc`.
A script outside the job gets `ETXTBSY` for such a write, and its `pidof` finds the heir. If the memory is too little for the wrapper's next step, that is killed, and [the rank fails](bug-995-killed-member.md).
So none of this changes the job's result.

| Considered | Why not |
|---|---|
| `PR_SET_MM_EXE_FILE` | It needs a privilege. In a user namespace of its own, the heir could no longer look at the rank's other processes. |
| Start the model through `ld.so` | The file would not be busy while the model runs, so a `cp` that fails under `mpirun` would overwrite running code. |
| Stop the job when a script is denied | The kernel refuses the open before it breaks a lease or tells `inotify`. |
| Let the heir call `exec` | The channels' state would need a format, as for handing it back. Not built. |

**Tests.** `a_model_that_has_exited_holds_no_lock_through_a_mapping` and `a_lock_that_only_a_mapping_holds_is_refused` in `tests/tests/process/trees.rs`.
