# Starting by ssh

## The problem
Without a batch system, people expect `--hostfile` to act as it does for `mpirun`: one command, whose output, exit code
and Ctrl-C are the job's. The cluster mode had none of that, since every machine runs a command of its own.

## Options
Neither of the first two was built.

- **ssh runs `cutline run --join ...`, and its streams are passed on.** The least code. But the coordinator would count a
  line as printed once it is in sshd's buffer. If only the line to that host broke, the job would go on and commit, and
  the output would have a hole. Each new coordinator would also repeat lines, and the key needs another way in.
- **The hosts dial back to the command, as local nodes do.** That prints exactly once, but needs an open port on a
  login node.
- **Frames over ssh's own standard input and output.** Chosen. The coordinator hands each batch of output to the command,
  and confirms it to the node only when the command has printed it. The key, environment, standard input, signals, events
  and the requests of `status` take the same way.

## Details that mattered
- `--fresh` is not passed on, because a host that is called again after a reboot would wipe a live store. The command
  makes a new key instead, and a host discards what it holds when it is given another key than its own.
- The folders on the hosts are named from a file that `--fresh` leaves. If `--dir` is lost, a new name is drawn, so a
  lost key never wipes snapshots.
- sshd does not notice a dead line for hours, and the old node would keep its folder locked against the next call. So the
  command sends a pulse, and a node that hears none for 30 s stops.
- The price is that the command's machine matters: the hosts stop with it. No commit is lost.

## A wrong guess
The test's sshd refused `nobody` as locked, and a passwd file of its own did not help, most likely because systemd's
name service supplies that user's shadow entry. The test now calls its user `tester`.

## The exact rules

[The guide](../docs/guides/clusters.md) has the common cases. These are the details and the rare cases that it leaves out.

**With an `--archive`, the run outlives the command's machine.** When the command falls silent, the hosts go on computing, committing and replacing each other.
`status`, `snapshot` and `suspend` reach them through the archive. Their output waits on their disks, and their events are dropped. Rank 0 waits if it needs more of standard input.
The same command in the same folder takes over: it stops them, resumes from their newest commit, prints what has waited, and returns the exit code. The job does not count as finished before that.

Without an archive, or inside a batch job, the hosts stop after 30 s of silence, and the same command resumes the job.
