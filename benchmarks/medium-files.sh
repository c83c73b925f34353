#!/bin/bash
# Measures save-to-read of new files of several sizes on the emulated `fibre` network. It needs root and jq.
# Usage: benchmarks/medium-files.sh [BINARY [TESTBED [SIZE:SAVES_PER_SECOND...]]]
# Each size has its own fleet of 18 servers and 12 laptops at 6 sites. Times are in ms.
# DURATION is the time of each size's load, and TESTBED_ARGUMENTS go to `meshdrive-testbed bench`.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-$binary-testbed}
loads=("${@:3}")
[ ${#loads[@]} -gt 0 ] || loads=(1MiB:5 4300KiB:2 9MB:1.5)

output_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$output_directory"' EXIT

for load in "${loads[@]}"; do
    # shellcheck disable=SC2086
    unshare --net --mount sh -c 'ip link set lo up && exec "$@"' sh "$testbed" bench --binary "$binary" \
        --profile fibre --sites 6 --servers 18 --laptops 12 --files 20 --workload creates --size "${load%:*}" \
        --rate "${load#*:}" --duration "${DURATION:-15s}" --warmup 2s --output "$output_directory/fleet" \
        --json "$output_directory/report.json" ${TESTBED_ARGUMENTS:-} &> "$output_directory/log" ||
        tail -n 3 "$output_directory/log"
    jq --raw-output --arg size "${load%:*}" '[.. | objects | select(.name == "any size")][0]
        | "\($size): save-to-read p50=\(.save_to_read_ms.p50 | round) p99=\(.save_to_read_ms.p99 | round); p50 of"
            + " saved=\(.saved_ms.p50 | round) visible=\(.visible_ms.p50 | round) fetch=\(.fetch_ms.p50 | round);"
            + " count=\(.saved_ms.count) failed=\(.failed_save_count)"' "$output_directory/report.json"
    rm -rf --one-file-system "$output_directory/fleet" "$output_directory/report.json"
done
