#!/bin/sh
# Compresses a running job's finished output into an archive directory, and deletes the originals.
#
#     archive.sh JOB_DIR PATTERN DESTINATION [SECONDS]
#
# JOB_DIR is the --dir of `cutline run`. PATTERN picks files by their names, such as 'history*.nc'. Start the script
# after the job. It looks every SECONDS (60 by default), and ends with the job's exit code once the job has ended.
#
# A settled file need not be finished: the model may open it again for its next record. So a file is taken only when the
# model has left it alone and begun a later one of its series, or the job has ended with 0. Nothing in DESTINATION is ever
# overwritten. If a name there has other contents, the job's file stays where it is, and the script ends with 1.
set -eu
dir=$1 pattern=$2 destination=$3 seconds=${4:-60}
mkdir -p "$destination"
notes=$(mktemp -d)
trap 'rm -r "$notes"' EXIT
: > "$notes/before"

matching() {
    while IFS= read -r file; do
        # shellcheck disable=SC2254 # It is meant as a pattern.
        case ${file##*/} in $pattern) printf '%s\n' "$file" ;; esac
    done
}

# Prints `there - PATH` for all that lies beside a settled file, and then `settled VERSION PATH` for each of those.
look() {
    sed 's|/[^/]*$||' "$notes/settled" | sort -u | while IFS= read -r directory; do
        printf '%s\n' "$directory"/* | matching | sed 's/^/there - /'
    done
    tr '\n' '\0' < "$notes/settled" | xargs -0r stat -c 'settled %s@%.9Y %n' || true
}

# The files that were settled and the same at both looks, while a later one appeared. That is one whose path differs
# in a single number or date, so that the files of other ranks and of other streams do not count.
left_behind() {
    LC_ALL=C awk '
        { path = substr($0, length($1 $2) + 3) }
        FILENAME == ARGV[1] { before[$0]; next }
        ($1 == "there") == ($0 in before) { next }
        {
            for (at = 0; match(substr(path, at + 1), /[0-9]+(-[0-9]+)*/); at += RSTART + RLENGTH - 1) {
                series = substr(path, 1, at + RSTART - 1) SUBSEP substr(path, at + RSTART + RLENGTH)
                number = sprintf("%40s", substr(path, at + RSTART, RLENGTH))
                if (number "" < newest[series] "") { if ($1 == "settled") { print path; break } }
                else if ($1 == "there") newest[series] = number
            }
        }' "$notes/before" "$notes/now"
}

archive() {
    copy=$destination/${1##*/}.gz
    if [ ! -e "$copy" ]; then
        part=$destination/.${notes##*/}.part
        gzip -c "$1" > "$part"
        sync "$part"
        mv -n "$part" "$copy" || true
        rm -f "$part"
    fi
    # The original goes only when the copy is whole and on the disk.
    sync "$copy" "$destination"
    if gzip -dc "$copy" | cmp -s - "$1"; then
        rm "$1"
    else
        echo "archive.sh: $copy has other contents than $1, so both are left as they are" >&2
        failed=1
    fi
}

failed=0
while :; do
    # 75 says that the job has not ended. It is asked first, so that the last round sees all files.
    code=0
    cutline status --exit-code --dir "$dir" > /dev/null || code=$?
    cutline files --settled --dir "$dir" > "$notes/all"
    matching < "$notes/all" > "$notes/settled"
    look > "$notes/now"
    # A job that has failed may be run again, and go on in its files.
    if [ "$code" -eq 0 ]; then cat "$notes/settled"; else left_behind; fi > "$notes/finished"
    mv "$notes/now" "$notes/before"
    while IFS= read -r file; do archive "$file"; done < "$notes/finished"
    [ "$code" -eq 75 ] || exit "$((code ? code : failed))"
    sleep "$seconds"
done
