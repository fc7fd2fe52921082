#!/bin/sh
# Compresses a running job's finished output into an archive directory, and deletes the originals.
#
#     archive.sh JOB_DIR PATTERN DESTINATION [SECONDS]
#
# JOB_DIR is the --dir of `cutline run`. PATTERN picks files by their names, such as 'history*.nc'. Start the script
# after the job. It looks every SECONDS (60 by default), and ends with the job's exit code once the job has ended.
set -eu
dir=$1 pattern=$2 destination=$3 seconds=${4:-60}
mkdir -p "$destination"

archive_settled_files() {
    settled=$(cutline files --settled --dir "$dir")
    printf '%s\n' "$settled" | while IFS= read -r file; do
        [ -n "$file" ] || continue
        name=${file##*/}
        # shellcheck disable=SC2254 # It is meant as a pattern.
        case $name in $pattern) ;; *) continue ;; esac
        # The original goes only when the copy is whole and on the disk.
        gzip -c "$file" > "$destination/$name.part"
        sync "$destination/$name.part"
        mv "$destination/$name.part" "$destination/$name.gz"
        sync "$destination"
        rm "$file"
    done
}

while :; do
    # 75 says that the job has not ended. It is asked first, so that the last round sees all files.
    code=0
    cutline status --exit-code --dir "$dir" > /dev/null || code=$?
    archive_settled_files
    [ "$code" -eq 75 ] || exit "$code"
    sleep "$seconds"
done
