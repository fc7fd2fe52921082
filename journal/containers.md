# Containers on the launch line, and Intel's Fortran

**Problem.** Centres' guides write `srun apptainer exec IMAGE ./model`. That starts a container round each rank, with namespaces and mounts that no
snapshot could restore, so cutline refused it. The cure that it named, `apptainer exec IMAGE cutline run`, had never been run, and works only on one machine.

| Option | |
|---|---|
| Save and restore each rank's namespaces | Not built. It takes privileges, and the image's mount is a FUSE process of its own. |
| Start each rank, and each restorer, through the runtime | Not built. A rank would be the runtime's grandchild, every container has its own devices for the same files, and a restore would pay for 128 containers on each node. |
| **Each node enters the container once, and runs the same command there** | `run/container.rs` |

Three things do not come along by themselves.

- **The batch system's commands are not in the image.** So a node asks for the time limit before it enters, and passes it on as `--timeout`. Nodes whose Slurm
  names are no host names need `sinfo`, and are refused in there.
- **cutline's own files, its directories and etcd** are bound in, beside whatever the line binds.
- **Slurm's variables.** With `--cleanenv` each task would take itself for a whole job on one machine, and all would write the same files. So the options are taken
  from a list of those that leave the environment, processes and network alone, and the variables that stand for the others are refused too.

**What was run.** Apptainer 1.4.5 from conda-forge, as an ordinary user with a user namespace, on an image that is a directory: a job on one machine, through
the loss of a node, and through a suspension into a new container. **A SIF file was not run**, since only root may open `/dev/fuse` on the machine at hand, and root lacks a capability that Apptainer asks for.
Nor was a setuid Apptainer. Under Slurm the test uses a script in Apptainer's place, which hides Slurm's commands as an image does.

**Over ssh,** and so under PBS and LSF, the line is still refused. There the first command inspects the programs and sends each host a finished configuration, so it would
have to be inside the image, and to run `ssh` outside it.

## Intel's Fortran through the swap

Not done. The swap refuses such a program because the bundled MPICH takes 1 for `.true.`, where Intel's compiler uses -1. Showing that a cure is right takes that compiler.
Intel publishes only its runtime on PyPI and conda-forge (`intel-fortran-rt`). conda-forge had no `ifx_linux-64` to give, and Debian has none. A C program that imitates its calls
would test our guesses about its module files and common blocks, and not the compiler. Such programs can still use Intel MPI, which needs no swap.
