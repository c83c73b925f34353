#!/bin/bash
# Times `restore -r` on a laptop after a colleague has overwritten, deleted, or overwritten and renamed every file of a tree.
# Usage: benchmarks/tree-restore.sh [BINARY [TESTBED [FILE_COUNT]]]
# The files have 10 KB of random bytes, 100 in each directory. The sites are 60 ms apart.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
file_count=${3:-5000}
run_count=3

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --sites 3 --servers 6 --laptops 2 --profile fibre \
        run "$0" "$binary" "$testbed" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'rm -rf "$work_directory"' EXIT

# create_tree DIRECTORY
create_tree() {
    for index in $(seq $((file_count / 100))); do
        mkdir -p "$1/$index"
        head -c 1000000 /dev/urandom | split --bytes 10000 - "$1/$index/"
    done
}

# Prints the bytes of content that all peers have sent.
count_sent_bytes() {
    for socket in "$MESHDRIVE_CLUSTER_DIR"/*/api.sock; do
        curl --silent --fail --unix-socket "$socket" localhost/metrics
    done | awk '/^meshdrive_chunk_sent_bytes_total/ { sum += $2 } END { printf "%.0f", sum }'
}

# measure_command LABEL ARGUMENT...: prints the last line of the command's output, its seconds and the content sent.
measure_command() {
    local TIMEFORMAT="$1: %R s" start_count
    start_count=$(count_sent_bytes)
    time "$binary" --peer laptop-0 "${@:2}" | tail -1
    echo "$1: $(($(count_sent_bytes) - start_count)) bytes of content sent"
}

create_tree original
measure_command 'put -r' put -r original job
time=$(date --utc +%FT%T.%NZ)
for _ in $(seq "$run_count"); do
    create_tree damaged
    "$binary" --peer laptop-1 put -r --force damaged job > /dev/null
    measure_command 'restore after overwrites' restore -r job --at "$time"
    "$binary" --peer laptop-1 rm -r job > /dev/null
    measure_command 'restore after a deletion' restore -r job --at "$time"
    "$binary" --peer laptop-1 put -r --force damaged job > /dev/null
    find damaged -type f -printf 'job/%P\n' | xargs -P 128 -I {} "$binary" --peer laptop-1 mv {} {}.locked > /dev/null
    measure_command 'restore after overwrites and renames' restore -r job --at "$time"
done
measure_command 'repeated restore' restore -r job --at "$time"
measure_command 'log -r' log -r job --since "$time"
measure_command find find aa job
measure_command check check original job
