# SIGTERM to every process

`scancel` and Slurm's time limit signal the agent, the ranks, their children and etcd, all at once. The ranks died, and the
job was suspended with nothing newer than its last commit. Under Slurm the ranks were started with the signal ignored, which
failed in three ways: a program with a handler got it anyway, wound the run up and exited with 0, so the job counted as
*finished*; its children could not be terminated by anybody; and no other batch system was covered.

| Option | Why not |
|---|---|
| Ignore it everywhere | A user's `kill` of one rank must still work, and so must a handler. |
| Put the ranks in another process group | Slurm signals by cgroup. |
| Judge by the sender's name or user | `slurmstepd` today, something else tomorrow. |
| Pass it to the agent, which sends it back if it had none itself | Loses the sender, and children have no line to the agent. |

Chosen: the process waits in the handler, for up to a second, to see whether the agent has been signalled too. The agent
shows that by binding an abstract socket named after its process group, which needs no descriptor, path or variable that
would have to survive a restore. (Since [B70](bugs/bug-070-cheap-denials.md) it sets a flag in a shared page instead.) Signals from within the group are not delayed.

Children matter as much as ranks. A `gzip` that dies of the notice, or removes its output in its handler, would be *saved* as
having failed. So the library stands in front of these two signals in them too. Between its `exec` and our constructor
they are blocked ([B41](bugs/bug-041-notice-gets-through.md)).

etcd does die, since Go takes the signal whatever it inherits. Its tender restarts it, as after any crash, and the snapshot
starts about two seconds later than it otherwise would. We left it at that.

## A notice that is saved with the rank
A snapshot that a notice had asked for could end every later life of a rank: it died of the signal as soon as it was restored.
The first guess (26f8361) was that the cut had come while the handler was waiting for the agent, and that the restored
handler then waited in vain. That was wrong. The signal had been *pending* at the cut, was
saved as any pending signal is, and was delivered to a rank whose new agent had had no notice.

| Option | Why not |
|---|---|
| Save neither of the two signals | A program that has sent itself `SIGUSR1`, and blocks it, would lose it. |
| Judge the sender after the restore | The sender is gone by then, so the job's own signals would look like a stranger's. |

Chosen (edb66c7): the sender is judged at the cut. A signal from outside is left out of the image. The job's own is marked in `si_value`, which `kill`
leaves unused, so that no later cut or handler judges it again. The mark is wiped before a handler or `sigwaitinfo` shows the signal.
The price is that a user's signal to one rank is lost if it is pending at a cut that is then restored, as it would be had it come just after.
