#!/bin/sh
# Carries one run through as many allocations as it needs, and through the death of machines in each:
#
#     sbatch --nodes 504 --time 12:00:00 job.sbatch --spares 4 -n 3000 ./ocean :: -n 1000 ./atmosphere
#
# Write `::` between the programs, because sbatch removes a single colon.
#
# Or a chain of runs, each exactly once. BEFORE and AFTER are shell commands, and find the number in $SEGMENT:
#
#     SEGMENTS=3 BEFORE='cp year$SEGMENT.nml input.nml' AFTER='cp history.nc history$SEGMENT.nc' sbatch ...
#
# One of the two is run again only if it fails, or if the allocation ends in the middle of it. After each,
# every file system of the node is synced, or only those of the directories in HOOKS_WRITE_IN and of this one.
#
# If the job is cancelled or fails, the same `sbatch` goes on where it stopped. To go on with other options or
# variables, name the chain's directory: CHAIN_DIR=cutline-archive-1234 sbatch ...
# With --fresh before the programs, it discards that chain and begins with the first segment.
# With --from N there, the segment that was under way goes back to its snapshot N.
#
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

job=$SLURM_JOB_ID
# A user's defaults, such as SQUEUE_PARTITION, could hide this job or another.
for name in $(env | sed -n 's/^\(SQUEUE_[A-Z0-9_]*\)=.*/\1/p'); do unset "$name"; done
# Seconds for which a node may be silent at the end of a step, before the job is requeued without it.
patience=45
# SEGMENTS, BEFORE and AFTER only describe a chain. CHAIN_DIR goes on with one whose submission differs, and
# --fresh discards one; neither has a gain to measure. Both are off because a guess could repeat or skip a
# segment: give them for a mended submission, or to begin again. See journal/bugs/bug-036-chain-submitted-again.md
# and journal/bugs/bug-375-job-script-refuses-fresh.md.
# The programs do not get these, since cutline would take a change in them for a changed input.
before=${BEFORE:-} after=${AFTER:-} state=${CHAIN_DIR:-} hooks_write_in=${HOOKS_WRITE_IN:-}
unset BEFORE AFTER CHAIN_DIR HOOKS_WRITE_IN

say() {
    echo "job.sbatch: $*" >&2
}

refuse() {
    say "$*"
    exit 2
}

is_number() {
    case $1 in '' | *[!0-9]*) return 1 ;; esac
}

is_number "${SEGMENTS:-1}" || refuse "SEGMENTS must be a number"

# What Slurm's commands are given. The number of an array's last task also names the whole array.
in_slurm=$job
[ -z "${SLURM_ARRAY_JOB_ID:-}" ] || [ -z "${SLURM_ARRAY_TASK_ID:-}" ] || in_slurm=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
# A job that is in no array, or has not been requeued, inherits these variables from the job that has submitted it.
if [ -n "${SLURM_ARRAY_JOB_ID:-}${SLURM_RESTART_COUNT:-}" ]; then
    tries=0
    until queue=$(squeue --noheader --Format='JobID:0|,JobArrayID:0|,RestartCnt:0' --jobs "$job"); do
        [ $((tries += 1)) -lt 120 ] || refuse "nothing was run, because Slurm does not answer; submit the job again"
        sleep 1
    done
    if row=$(echo "$queue" | tr -d ' ' | grep -x "$job|[0-9_]*|[0-9]*"); then
        row=${row#*|}
        in_slurm=${row%|*}
        export SLURM_RESTART_COUNT="${row#*|}"
        [ "$SLURM_RESTART_COUNT" != 0 ] || unset SLURM_RESTART_COUNT
    fi
fi

# Slurm repeats the options at each requeue, so --fresh is taken out, and given only to a segment that has not begun.
# So is --from, which is meant for one segment.
is_fresh='' from='' is_past_options='' is_value=''
for word; do
    shift
    # After --ntasks-per-node the program may come without a number of ranks. It is the first word that no option takes.
    case $is_value:$word in
        yes:*) is_value='' ;;
        from:* | :--from=*) is_value='' from=${word#--from=} && continue ;;
        :--from) is_value=from && continue ;;
        :-n* | :--np* | :--ntasks | :--ntasks=* | :--multi-prog* | :-- | :[!-]*) is_past_options=yes ;;
        :--*=* | :-l | :--label | :--fresh | :--once | :--resume | :--retry | :--pack) ;;
        :--start-anywhere | :--step-back | :--allow-memory-store) ;;
        :*-oversubscribe | :*-use-hwthread-cpus | :*-report-bindings | :*-allow-run-as-root | :*-tag-output) ;;
        :*-prepend-rank | :*-envall | :-genvall | :*-pernode | :*-bynode | :*-byslot | :-rr | :*-bind-to-* | :-[qukK] | :-K1) ;;
        :*-quiet | :*-unbuffered | :--no-kill | :--whole | :--kill-on-bad-exit) ;;
        :-*) is_value=yes ;;
    esac
    if [ "$word$is_past_options" = --fresh ]; then is_fresh=yes; else set -- "$@" "$word"; fi
done
[ -z "$is_fresh" ] || [ -z "$from" ] || refuse "--from goes back, and --fresh starts anew; leave one out"

# Refuses a line that may have had a colon before a further `-n N PROGRAM`, which the first program would take for its
# own arguments. Only a number, or a file that cannot be run, is surely no program.
refuse_lost_colon() {
    counts=0 awaits=''
    for word; do
        case $awaits:$word in
            value:* | name:*=*) awaits=program ;;
            name:*) awaits=value ;;
            count:*) if is_number "$word"; then counts=$((counts + 1)) awaits=program; else awaits=''; fi ;;
            *:-n | *:-np | *:--np | *:-ntasks | *:--ntasks) awaits=count ;;
            *:-n[0-9=]* | *:-np=* | *:--np=* | *:-ntasks=* | *:--ntasks=*) counts=$((counts + 1)) awaits=program ;;
            program:-env | program:-genv | program:-mca | program:--mca) awaits=name ;;
            program:--env | program:-x | program:-wdir | program:--wdir | program:-wd | program:--chdir) awaits=value ;;
            program:-env=* | program:--env=* | program:-wdir=* | program:--wdir=* | program:--chdir=* | program:--) ;;
            program:-*) awaits='' ;;
            program:*)
                awaits=''
                [ $counts -lt 2 ] || is_number "$word" || { [ -f "$word" ] && [ ! -x "$word" ]; } ||
                    refuse "nothing was run, because sbatch removes colons, and $word may be a further program;" \
                        "write :: between programs, or use --multi-prog; if there is only one, end the line with ::"
                ;;
        esac
    done
}

# srun would split its line at a colon, so each node is given `::` and puts the colon back.
has_separator='' left=$#
for word; do
    shift
    left=$((left - 1))
    case $word in
        : | ::) has_separator=yes && [ $left = 0 ] || set -- "$@" :: ;;
        *) set -- "$@" "$word" ;;
    esac
done
[ -n "$has_separator" ] || refuse_lost_colon "$@"

# ---- The chain's directory ----
#
# Slurm starts this script from the top after each requeue, so all that it has done is noted in that directory:
#
#     job.1, job.2, ...    links to the numbers of the Slurm jobs that have worked on the chain; the last one owns it
#     submission           hashes of the first job's programs, and of all its arguments and variables
#     varied               a later job has had other arguments or variables
#     from-JOB-N           the segment for which that job's --from is meant, in its call that ends with segment N
#     planned-N            the chain is finished once segment N is
#     before-N.done, segment-N.done, after-N.done

# Other users can foresee the directory's name, and must not decide what runs here.
is_private() {
    [ -d "$1" ] && [ -O "$1" ] && [ $((0$(stat -L -c %a "$1") & 022)) = 0 ]
}

# A file that is empty may be tidied away. On a full disk its name has to do.
make_note() {
    true >>"$notes/$1" || return
    [ -s "$notes/$1" ] || echo 2>/dev/null >>"$notes/$1" || true
}

# Sets $owner, and $claims to the number of jobs so far.
find_owner() {
    owner='' claims=0
    while [ -L "$1/job.$((claims + 1))" ]; do
        claims=$((claims + 1))
        owner=$(readlink "$1/job.$claims") || exit
    done
}

# Whether that job may still work on its chain. One that is just ending is waited for.
is_in_queue() {
    for _ in $(seq 120); do
        if queue=$(squeue --noheader --all --array --user="$(id -u)" --format='%A %t'); then
            case $(echo "$queue" | grep "^$1 ") in '') return 1 ;; *' CG') ;; *) return 0 ;; esac
        fi
        sleep 1
    done
    refuse "cannot find out whether job $1 has ended; submit this one again when it has"
}

is_finished() {
    for planned in "$1"/planned-*; do
        [ -e "$1/after-${planned##*-}.done" ] || return 1
    done
}

# Sets $own_code and $saved to the exit code and the newest snapshot of an archive's run. Both may be `null`, and are
# empty if no run has started there.
read_archive() {
    status=$(cutline status --dir "$1" --json 2>/dev/null)
    own_code=$(printf '%s\n' "$status" | sed -n 's/^{[^{]*"exit_code":\([0-9nul]*\),.*/\1/p')
    saved=$(printf '%s\n' "$status" | sed -n 's/.*"snapshot":\([0-9nul]*\),"archived".*/\1/p')
}

has_failed() {
    is_number "$own_code" && [ "$own_code" != 0 ]
}

# The ranks and their programs, without cutline's options.
hash_programs() {
    while [ $# != 0 ]; do
        case $1 in -n* | --np* | --ntasks | --ntasks=* | --multi-prog*) break ;; *) shift ;; esac
    done
    printf '%s\0' "$@" "${SLURM_ARRAY_TASK_ID:-}" | sha256sum | cut -c-32
}

# The members of an ensemble may differ in nothing but a variable. Those that differ between logins are left out.
hash_submission() {
    names='SLURM.*|SRUN_.*|SBATCH_.*|SALLOC_.*|SLINGSHOT_.*|.*_VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|ZE_AFFINITY_MASK'
    names="$names|.*TMPDIR|TMP|SSH_.*|XDG_.*|DBUS_.*|KRB5.*|GPG_.*|SUDO_.*|.*DISPLAY|XAUTHORITY|MOTD_SHOWN|HOST|HOSTNAME"
    names="$names|LANG|LC_.*|TERM|TERM_.*|TERMCAP|COLORTERM|COLUMNS|LINES|TMUX.*|STY|WINDOW|WINDOWID|VSCODE_.*|.*SESSION.*"
    names="$names|.*_PID|.*_SOCK|.*_TOKEN|.*_JOB_?ID|_|__.*|PWD|OLDPWD|SHLVL|PATH|BASH_FUNC_.*|_ModuleTable.*|LMOD_.*"
    {
        printf '%s\0' "$@" | grep -zvx -e --retry -e --resume
        printf '%s\0' "$before" "$after"
        # A site's own variables may hold the job's number. A short one would be found in many by chance.
        env -0 | grep -zvE "^($(echo "$names" | sed 's/\./[^=]/g'))=" |
            if [ ${#job} -ge 4 ]; then grep -zvF "$job"; else cat; fi | LC_ALL=C sort -z
    } | sha256sum | cut -c-32
}

# Sets $state to the chain that this job goes on with, if there is one. Refuses where it would have to guess.
find_chain() {
    for chain in cutline-archive-*; do
        [ ! -L "$chain" ] && is_private "$chain" && find_owner "$chain" && [ "$owner" = "$job" ] && state=$chain && return
    done
    doubt=''
    for chain in cutline-archive-*; do
        [ ! -L "$chain" ] && is_private "$chain" && grep -qs "^$programs " "$chain/submission" || continue
        find_owner "$chain"
        is_same=$(grep " $submission\$" "$chain/submission")
        if [ -n "$is_same" ] && [ -n "$is_fresh" ]; then
            ! is_in_queue "$owner" || refuse "job $owner is still working on the chain in $chain"
            # Without its first note, no later job goes on with it.
            rm "$chain/submission" && sync "$chain" && rm -r "$chain" || exit
            continue
        fi
        if is_finished "$chain"; then
            # A single run may be submitted again and again, as `cutline run` may.
            [ -z "$is_same" ] || [ ! -e "$chain/segment-2.done" ] ||
                doubt="this chain has finished already; to run it all again, remove $chain"
            continue
        fi
        read_archive "$chain/segment-1"
        if [ -n "$is_same" ]; then
            # A chain that failed before it had saved anything begins anew, with its first BEFORE.
            has_failed && [ "$saved" = null ] || { state=$chain && return; }
        elif { [ -e "$chain/segment-1.done" ] || { is_number "$saved" && [ -z "$is_fresh" ]; }; } && ! is_in_queue "$owner"; then
            doubt="$chain holds an unfinished chain of the same programs, with other options or variables; to go on"
            doubt="$doubt with it, set CHAIN_DIR=$chain; to start another, remove it or set CHAIN_DIR to a new name"
        fi
    done
    [ -z "$doubt" ] || refuse "nothing was run, because $doubt"
}

programs=$(hash_programs "$@") submission=$(hash_submission "$@")
[ -n "$state" ] || find_chain
if [ -z "$state" ]; then
    state=cutline-archive-$job
    if [ -L "$state" ] || { [ -e "$state" ] && ! is_private "$state"; }; then
        say "warning: $state is not a private directory of yours, and is not used"
        state=$(mktemp -d "$state.XXXXXXXX") || exit
    fi
fi
# A default access control list overrides the umask, but not the mode.
(umask 077 && mkdir -p -m 700 "$state") || exit
# The notes are reached through a descriptor, so that nobody can exchange the directory after this check.
exec 9<"$state"
notes=/proc/self/fd/9
[ ! -L "$state" ] && is_private $notes || refuse "$state must be a directory of yours that no other user can write in"

find_owner $notes
if [ "$owner" != "$job" ]; then
    if [ -n "$owner" ]; then
        ! is_in_queue "$owner" || refuse "job $owner is still working on the chain in $state"
        [ -z "$is_fresh" ] || refuse "CHAIN_DIR goes on with $state, and --fresh starts anew; remove it, or leave one out"
        say "going on with the chain in $state, where job $owner has stopped"
    fi
    ln -sT "$job" "$notes/job.$((claims + 1))" || refuse "another job has just taken the chain in $state"
fi
[ -s $notes/submission ] || echo "$programs $submission" >$notes/submission || exit
[ "$owner" = "$job" ] || grep -q " $submission\$" $notes/submission || make_note varied || exit

# A batch script of your own may call this one several times. Each call goes on with the next numbers.
allocation=$job-${SLURM_RESTART_COUNT:-0}
counter=$notes/segments-in-allocation-$allocation
SEGMENT=0
[ ! -e "$counter" ] || SEGMENT=$(cat "$counter")
is_number "$SEGMENT" || refuse "$state/${counter##*/} is damaged"
last=$((SEGMENT + ${SEGMENTS:-1}))
export SEGMENT
make_note "planned-$last" && sync $notes/submission $notes . || exit

# ---- Requeueing ----

ask_slurm() {
    squeue --noheader --format="$1" --jobs "$in_slurm" 2>/dev/null
}

# Prints nothing if there is no limit, or no answer.
seconds_left() {
    ask_slurm %L | awk -F '[-:]' '
        /INVALID/ { print 0 }
        /:/ { print $NF + 60 * $(NF - 1) + 3600 * (NF > 2 ? $(NF - 2) : 0) + 86400 * (NF > 3 ? $1 : 0) }'
}

# Slurm's controller may be restarting.
requeue() {
    for _ in 1 2 3; do
        scontrol requeue "$in_slurm" && break
        sleep 5
    done
    exit 75
}

# `scancel` sends SIGTERM only to a job that has stopped running. Otherwise this node is being shut down, and srun takes
# the step along.
handle_sigterm() {
    [ "$(ask_slurm %t)" != R ] || requeue
    exit 143
}
trap handle_sigterm TERM

# requeue_thrice NAME: for trouble that a new allocation may not cure. Returns if it has been tried three times.
requeue_thrice() {
    for try in 1 2 3; do
        mkdir "$notes/$1.requeued-$job-$try" 2>/dev/null && requeue
    done
    say "$1 has not got through in four allocations, so the job is not requeued again"
}

# Runs beside step or hook $1. Slurm requeues nothing at the time limit, and srun waits for ever for a node that hangs.
watch() {
    # The script itself acts on a signal only when srun has returned, which may be too late.
    trap handle_sigterm TERM
    seconds=0 ask_at=0 overdue=0
    while kill -0 $$ 2>/dev/null && sleep 1; do
        # Written in place, so that a full disk does not stop it.
        echo $((seconds += 1)) 1<>$notes/heartbeat
        [ ! -e "$notes/$1.ended-$allocation" ] || [ $((overdue += 1)) -lt $patience ] || requeue
        [ $seconds -ge $ask_at ] || continue
        left=$(seconds_left)
        if [ -n "$left" ] && [ "$left" -le 10 ]; then
            case $1 in segment-*) requeue ;; *) requeue_thrice "$1" && return ;; esac
        fi
        ask_at=$((seconds + (${left:-120} > 600 ? 300 : ${left:-120} / 2 - 4)))
    done
}

# A purge takes the oldest notes first, so any trace of a later part of the chain counts too.
is_done() {
    [ ! -e "$notes/$1.done" ] || return 0
    for trace in "$notes"/before-*.done "$notes"/segment-*[0-9] "$notes"/after-*.done; do
        part=${trace##*/}
        part=${part%.done}
        is_number "${part#*-}" || continue
        [ "${part#*-}" -le "$SEGMENT" ] || return 0
        case $1:$part in "before-$SEGMENT:segment-$SEGMENT" | *":after-$SEGMENT") return 0 ;; esac
    done
    return 1
}

# once NAME COMMAND...: runs the command, unless it has succeeded before.
once() {
    name=$1
    shift
    ! is_done "$name" || return 0
    watch "$name" >/dev/null &
    watcher=$!
    "$@" && make_note "$name.done" && sync "$notes/$name.done" $notes
    code=$?
    kill -KILL $watcher 2>/dev/null
    return $code
}

# What a hook has written, on whichever file system, must be on the disk before the note that it is done.
run_hook() {
    [ -n "$1" ] || return 0
    sh -ec "$1" || return
    if [ -z "$hooks_write_in" ]; then
        { sleep 10 && say "waiting for all of this node's file systems to sync, of which one may be stuck; to wait" \
            "only for those that BEFORE and AFTER write to, name a directory on each in HOOKS_WRITE_IN"; } >/dev/null &
        sync
        kill $! 2>/dev/null
    fi
    # shellcheck disable=SC2086
    sync -f . $hooks_write_in
}

# ---- A segment ----

# What each node runs. This script and its srun may die with the first node. So the nodes write to the job's output
# files themselves, and in the end a few of them requeue the job if the script's heartbeat has stopped.
task='out=$1 err=$2 state=$3 name=$4 allocation=$5 patience=$6 tracking=$7 in_slurm=$8
    shift 8
    for word; do
        shift
        if [ "$word" = :: ]; then set -- "$@" :; else set -- "$@" "$word"; fi
    done
    is_here() { [ "$(stat -c %i:%n "${1#*:}" 2>/dev/null)" = "$1" ] && [ -w "${1#*:}" ]; }
    # Another user may put a link there after that look.
    reopen() { is_here "$1" && exec 8>>"${1#*:}" && [ "$(stat -L -c %i /proc/self/fd/8)" = "${1%%:*}" ]; }
    ! reopen "$out" || exec >&8
    ! reopen "$err" || exec 2>&8
    exec 8>&-
    # Where Slurm knows a task by its process group, cutline has to lead that.
    case $tracking in */pgid) exec cutline run "$@" ;; esac
    trap : TERM USR1 USR2 ALRM
    cutline run "$@"
    code=$?
    [ $code != 65 ] || mkdir "$state/$name.in-doubt-$allocation" 2>/dev/null
    [ "${SLURM_NODEID:-8}" -lt 8 ] || exit $code
    if [ $code = 0 ] || [ $code = 75 ] || cutline status --dir "$state/$name" --json | grep -q "\"exit_code\":[0-9]"; then
        mkdir "$state/$name.ended-$allocation"
    fi 2>/dev/null
    heartbeat=$(cat "$state/heartbeat")
    for _ in $(seq $((patience * 2 / 3))); do
        sleep 1
        [ "$(cat "$state/heartbeat")" = "$heartbeat" ] || exit $code
        [ "$(squeue --noheader --format=%t --jobs "$in_slurm" || echo R)" = R ] || exit $code
    done
    scontrol requeue "$in_slurm"
    exit $code'

# Prints INODE:PATH of this script's descriptor $1, if that is a file which others may append to as well.
shared_file() {
    flags=$(sed -n 's/^flags:\s*//p' "/proc/$$/fdinfo/$1")
    [ -f "/proc/$$/fd/$1" ] && [ $((flags & 02000)) != 0 ] && stat -c %i:%n "$(readlink "/proc/$$/fd/$1")" 2>/dev/null
}

out=$(shared_file 1) err=$(shared_file 2)
# On NFS, appends from two machines can overwrite each other. Only one prints the job's output, but all may warn.
if [ -n "$out" ] && [ "$out" = "$err" ] && [ "$(stat -f -c %T "${out#*:}")" = nfs ]; then
    file=${out#*:}.err
    [ -e "$file" ] || (set -C && true >"$file") 2>/dev/null
    # Another user can foresee that name.
    err=$(find "$file" -maxdepth 0 -type f -user "$(id -u)" -printf %i:%p 2>/dev/null)
    [ -n "$err" ] || err=$(stat -c %i:%n "$(mktemp "$file.XXXXXXXX")") || err=$out
    say "the nodes' standard error goes to ${err#*:}"
fi

run_segment() {
    archive=$state/$name origin=archive
    if [ -n "$from" ]; then
        meant=$notes/from-$job-$last
        [ -s "$meant" ] || { echo "$name" >"$meant" && sync "$meant" $notes; } || return
        meant=$(cat "$meant") || return
        [ "$meant" != "$name" ] || origin=$from
    fi
    # The chain may have been made longer, which changes no segment.
    [ ! -e $notes/varied ] || set -- --ignore-env SEGMENTS "$@"
    # With under five minutes left, the next segment might not even have the time to suspend.
    [ -z "$has_run" ] || { left=$(seconds_left) && [ "${left:-300}" -ge 300 ]; } || requeue
    has_run=yes
    # A node that has died is no longer in the allocation, and srun would refuse to start.
    nodes=$(ask_slurm %D)
    ! is_number "$nodes" || [ "$nodes" -ge "${SLURM_JOB_NUM_NODES:-0}" ] || requeue

    # `--once` covers an allocation that ends just after the model has. A new submission tries a failed segment again.
    read_archive "$archive"
    if [ -n "$is_fresh" ] && [ -z "$own_code" ]; then
        set -- --fresh "$@"
    else
        has_failed && [ "${SLURM_RESTART_COUNT:-0}" = 0 ] || set -- --once "$@"
        set -- --from "$origin" "$@"
    fi
    rm -rf "$notes/$name.ended-$allocation" "$notes/$name.in-doubt-$allocation"
    true >>$notes/heartbeat
    # Shortly before the time limit, cutline takes a snapshot, archives it and exits. If an allocation ends
    # without that, `--from archive` accepts the loss of what had not been archived yet.
    srun --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL --ntasks="${SLURM_JOB_NUM_NODES:-1}" --ntasks-per-node=1 \
        sh -c "$task" sh "$out" "$err" "$state" "$name" "$allocation" $patience "$tracking" "$in_slurm" \
        --archive "$archive" "$@"
    step_code=$?
    [ "$state" -ef $notes ] || refuse "$state has been moved or replaced"

    # Another try cures neither a damaged snapshot nor lost output.
    [ $step_code != 65 ] && [ ! -e "$notes/$name.in-doubt-$allocation" ] || return 65
    # srun returns the worst code of any machine, dead ones included. The archive knows the job's own, which may be 75.
    read_archive "$archive"
    [ -z "$own_code" ] || cutline status --dir "$archive" >&2
    case $own_code:$step_code in
        [0-9]*) return "$own_code" ;;
        *:2) return 2 ;;
        # The archive is empty if the step was suspended before the segment could start.
        null:* | :75) requeue ;;
    esac
    # The segment has not started, perhaps for a node that is dead and that Slurm has not yet given up.
    requeue_thrice "$name"
    return $((step_code == 0 ? 2 : step_code))
}

has_run=''
tracking=$([ -z "${SLURMD_NODENAME:-}" ] || scontrol show config | grep ^ProctrackType)
while [ "$SEGMENT" -lt "$last" ]; do
    SEGMENT=$((SEGMENT + 1))
    once "before-$SEGMENT" run_hook "$before" || exit
    once "segment-$SEGMENT" run_segment "$@" || exit
    once "after-$SEGMENT" run_hook "$after" || exit
    echo "$SEGMENT" >"$counter" || exit
done
