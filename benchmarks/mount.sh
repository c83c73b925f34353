#!/bin/bash
# Runs the benchmarks of the mount side by side, each on its own drive, and prints their results without headings.
# Usage: benchmarks/mount.sh [BINARY [TOOL_DIRECTORY [TIMEOUT_SECONDS]]]
# It needs root and 32 cores. TOOL_DIRECTORY has the output of `cargo build --release --workspace --bins --examples`.
set -uo pipefail

binary=${1:-target/release/meshdrive}
tool_directory=${2:-target/release}
timeout_seconds=${3:-600}
script_directory=$(dirname "$0")
output_directory=$(mktemp -d)
benchmark_count=0

# start_benchmark CORES SCRIPT ARGUMENT...
start_benchmark() {
    local path=$output_directory/$((benchmark_count += 1))
    timeout --kill-after 1 "$timeout_seconds" taskset --cpu-list "$1" "$script_directory/$2" "$binary" "${@:3}" \
        > "$path.out" 2> "$path.log" &
}

for pattern in '^mount: (overwrite|sed|cp|rm)' 'rsync|ogr2ogr|vim' commit git 'WebDAV|command'; do
    start_benchmark 0-13 round-trips.sh "$tool_directory/meshdrive-testbed" "$pattern"
done
start_benchmark 0-13 mount-save-to-read.sh "$tool_directory"
# In memory, its 120,000 saves do not delay the others' disk syncs.
TMPDIR=/dev/shm start_benchmark 14-31 scans.sh "$tool_directory/meshdrive-testbed"
wait
grep --no-filename --ignore-case --max-count 1 error "$output_directory"/*.log | cut -c -100 >&2
grep --no-filename --invert-match '^Round\|^passed' "$output_directory"/*.out | tr --squeeze-repeats ' '
rm -r "$output_directory"
