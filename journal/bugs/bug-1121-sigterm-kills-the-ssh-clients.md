# B1121: SIGTERM to a job that uses ssh says "suspended", and saves nothing (fixed)

Independent testing of launching found it, with a real sshd and PBS's variables.

**How it showed.** SIGTERM went to every process of the script's session, as from `qdel`. The command returned 75, and `status` said "saved nothing yet".

**Cause.** The ssh clients died of the signal, and a host stops when its line breaks. The command then reported the suspension that it had only intended.

**Fix.** The clients start with SIGTERM, SIGUSR1 and the forwarded signals ignored, which ssh respects. Once ranks have run, 75 takes a host's word, and otherwise the command returns 69.
The command that starts a Slurm step made the same assumption when `srun` ended without a task's word. It now looks whether the archive's job was left running.

**Options.** Blocking the signals would pass the mask on to a node that a site's launcher starts directly, and that node could then not be suspended. A handler replaces an ignored signal.

**Cost.** None. LSF's `blaunch` could not be tried.

**Test.** `sigterm_to_the_command_and_its_ssh_clients_saves_the_run_and_their_death_is_no_suspension`.
