#!/bin/sh
# Carries one run through as many allocations as it needs, and through the death of machines in each:
#
#     sbatch --nodes 504 --time 12:00:00 job.sbatch --spares 4 -n 3000 ./ocean : -n 1000 ./atmosphere
#
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append
archive=cutline-archive-$SLURM_JOB_ID

# Shortly before the time limit, cutline takes a snapshot, archives it and exits. If an allocation ends
# without that, `--from archive` accepts the loss of what had not been archived yet.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 \
    cutline run --archive "$archive" --from archive "$@"
code=$?
# Another try cures neither bad usage nor a damaged snapshot.
case $code in 2 | 65) exit $code ;; esac

# srun returns the worst code of any machine, dead ones included. The archive knows the job's own.
cutline status --dir "$archive" --exit-code >&2
code=$?
[ $code != 75 ] || scontrol requeue "$SLURM_JOB_ID"
exit $code
