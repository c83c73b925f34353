#!/bin/bash
# Times `get -r`, a repeated backup and a first `sync` of 4 KiB files, with 6 servers and 6 laptops. It needs root.
# Usage: benchmarks/tree-fetches.sh [BINARY [TESTBED [FILE_COUNT]]]
# Each directory has 100 files. TESTBED_ARGUMENTS go to `meshdrive-testbed scenario`, such as `--profile fibre`.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-$binary-testbed}
file_count=${3:-10000}

if [ -z "${HAS_FLEET:-}" ]; then
    # shellcheck disable=SC2086
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --sites 3 --servers 6 --laptops 6 ${TESTBED_ARGUMENTS:-} \
        run "$0" "$binary" "$testbed" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
trap 'rm -rf "$work_directory"' EXIT

# measure_command LABEL PEER ARGUMENT...: prints the seconds of the command, and its own CPU time.
measure_command() {
    local TIMEFORMAT="$1: %R s (user %U, system %S)"
    time XDG_DATA_HOME=$PWD/data-$2 "$binary" --peer "$2" "${@:3}" > /dev/null
}

for index in $(seq $((file_count / 100))); do
    mkdir -p "original/$index"
    head -c 409600 /dev/urandom | split --bytes 4096 - "original/$index/"
done
echo "$file_count files"
measure_command 'put -r' laptop-0 put -r original job
measure_command 'first ls -r' laptop-3 ls -r --consistency latest job
measure_command 'get -r after that' laptop-3 get -r job listed-copy
measure_command 'first sync' laptop-2 sync --once synchronized job
measure_command 'first get -r' laptop-1 get -r --consistency latest job copy
measure_command 'get -r of unchanged files' laptop-1 get -r job copy
for directory in listed-copy synchronized copy; do
    diff -r original "$directory"
done
