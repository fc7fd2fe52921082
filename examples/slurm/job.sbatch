#!/bin/sh
# Carries one run through as many allocations as it needs, and through the death of machines in each:
#
#     sbatch --nodes 504 --time 12:00:00 job.sbatch --spares 4 -n 3000 ./ocean : -n 1000 ./atmosphere
#
# Or a chain of runs, each exactly once. BEFORE and AFTER are shell commands, and find the number in $SEGMENT:
#
#     SEGMENTS=3 BEFORE='cp year$SEGMENT.nml input.nml' AFTER='cp history.nc history$SEGMENT.nc' sbatch ...
#
# One of the two is run again only if the allocation ends in the middle of it.
#
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

# Slurm starts this script from the top after each requeue, so all that it has done is noted here.
state=cutline-archive-$SLURM_JOB_ID
(umask 077 && mkdir -p "$state") || exit

# once NAME COMMAND...: runs the command, unless it has succeeded before.
once() {
    done_file=$state/$1.done
    shift
    [ -e "$done_file" ] || { "$@" && : >"$done_file" && sync "$done_file" "$state"; }
}

requeue() {
    scontrol requeue "$SLURM_JOB_ID"
    exit 75
}

# run_segment ARCHIVE ARGUMENTS...: `--once` covers an allocation that ends just after the model has.
run_segment() {
    archive=$1
    shift
    # With under five minutes left, the next segment might not even have the time to suspend.
    if [ -n "$has_run" ] && squeue --noheader --format=%L --jobs "$SLURM_JOB_ID" | grep -qx '[0-4]:..'; then
        requeue
    fi
    has_run=yes
    # Shortly before the time limit, cutline takes a snapshot, archives it and exits. If an allocation ends
    # without that, `--from archive` accepts the loss of what had not been archived yet.
    srun --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 \
        cutline run --once --archive "$archive" --from archive "$@"
    code=$?
    # Another try cures neither bad usage nor a damaged snapshot.
    case $code in 2 | 65) return $code ;; esac

    # srun returns the worst code of any machine, dead ones included. The archive knows the job's own.
    cutline status --dir "$archive" --exit-code >&2
    own_code=$?
    # The archive is empty if the step was suspended before the segment could start.
    case $own_code:$code in 75:* | 2:75) requeue ;; *) return $own_code ;; esac
}

# A batch script of your own may call this one several times. Each call goes on with the next numbers.
counter=$state/segments-in-allocation-${SLURM_RESTART_COUNT:-0}
SEGMENT=$(cat "$counter" 2>/dev/null || echo 0)
last=$((SEGMENT + ${SEGMENTS:-1}))
has_run=
export SEGMENT

while [ "$SEGMENT" -lt "$last" ]; do
    SEGMENT=$((SEGMENT + 1))
    once "before-$SEGMENT" sh -ec "${BEFORE:-}" || exit
    once "segment-$SEGMENT" run_segment "$state/segment-$SEGMENT" "$@" || exit
    once "after-$SEGMENT" sh -ec "${AFTER:-}" || exit
    echo "$SEGMENT" >"$counter" || exit
done
