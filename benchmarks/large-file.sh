#!/bin/bash
# Times a large file of random bytes from laptop-0 to laptop-1 of a running testbed fleet, and compares every copy.
# Usage: meshdrive-testbed scenario --binary BINARY run -- benchmarks/large-file.sh BINARY MEGABYTES [EDIT_COUNT]
# Each edit then changes 6 bytes on laptop-1, which saves the whole file, and laptop-0 reads it.
set -euo pipefail

binary=$(realpath "$1")
megabytes=$2
edit_count=${3:-0}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data

# print_time LABEL COMMAND...
print_time() {
    local start_ns=${EPOCHREALTIME/./}000
    "${@:2}" > /dev/null
    printf '%s %d ms, ' "$1" $(((${EPOCHREALTIME/./}000 - start_ns) / 1000000))
}

# save_and_read WRITER READER VERSION
save_and_read() {
    print_time put "$binary" --peer "$1" put "$1" file
    print_time get "$binary" --peer "$2" get --min-version "$3" file "$2"
    cmp "$1" "$2"
}

print_peak_memory() {
    local pid
    for pid in $(pgrep -f -- "$MESHDRIVE_CLUSTER_DIR/$1"); do
        awk '/^VmHWM/ { print int($2 * 1024 / 1e6) }' "/proc/$pid/status"
    done | sort -n | tail -n 1 | xargs printf '%s %s MB, ' "$1"
}

head -c "${megabytes}000000" <(openssl enc -aes-128-ctr -K "$RANDOM$RANDOM" -iv 0 -in /dev/zero 2> /dev/null) > laptop-0
save_and_read laptop-0 laptop-1 1
for edit_number in $(seq "$edit_count"); do
    printf 'edited' | dd of=laptop-1 bs=1 seek=$((megabytes * 1000000 * edit_number / (edit_count + 1))) conv=notrunc status=none
    printf 'edit: '
    save_and_read laptop-1 laptop-0 $((edit_number + 1))
done
printf 'peak RSS: '
for peer in laptop-0 laptop-1 server; do print_peak_memory "$peer"; done
echo
