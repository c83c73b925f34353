#!/bin/bash
# Measures one binary against the speed goals in docs/performance.md, and prints one line for each. It needs root and jq.
# Usage: benchmarks/goals.sh [BINARY]
# The load generator is always this tree's release build. The fleets of one stage run side by side, and need 32 cores.
set -euo pipefail

release_directory=$(realpath "$(dirname "$0")/../target/release")
binary=$(realpath "${1:-$release_directory/meshdrive}")
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
cd "$work_directory"

# Runs the testbed's subcommand $2 with the remaining arguments, and writes its output to $1.log.
run_testbed() {
    timeout 90 "$release_directory/meshdrive-testbed" "$2" --binary "$binary" --output "$1" "${@:3}" &> "$1.log" ||
        echo "$1: exit status $?. $(tail -n 1 "$1.log" | cut -c 1-120)"
}

# Prints the p50 and p99 of save-to-read in ms for the groups that match $2. A null is a failed save or read.
run_bench() {
    run_testbed "$1" bench --json "$1.json" --warmup 3s "${@:3}"
    [ ! -s "$1.json" ] || jq --raw-output --arg name "$1" --arg pattern "$2" '
        def round_ms: if . then round else . end;
        [.. | objects | select(.save_to_read_ms)] as $groups
        | [$groups[] | select(.name | test($pattern))
            | "\(.name) \(.save_to_read_ms.p50 | round_ms)/\(.save_to_read_ms.p99 | round_ms)"
                + if .name | startswith("link") then " floor \(.floor_ms.p99 | round_ms)" else "" end]
        + [$groups[] | select(.name == "any size") | "\(.failed_save_count) of \(.saved_ms.count) failed"]
        + [.watcher_delay_ms | values | "last watcher p99 \(.p99 | round_ms)"]
        + [.resources | to_entries[] | select(.key | test("idle laptop (CPU|RSS)"))
            | "\(.key) \(.value.p50 * 100 | round / 100)"]
        | "\($name): \(join("; "))"' "$1.json"
}

export RUST_BACKTRACE=0
fibre=(--profile fibre --sites 6 --servers 18 --laptops 42 --files 2000 --duration 30s)
run_bench quiet 'up to' "${fibre[@]}" &
run_bench kill during "${fibre[@]}" --fault kill --victims server-0,server-1 &
wait

run_bench pause during "${fibre[@]}" --fault pause --victims server-0,server-6 &
run_bench creates '1 MiB' --profile fibre --sites 6 --servers 18 --laptops 42 --files 500 --duration 15s \
    --workload creates --size 64KiB --watchers 60 --idle 10s &
wait

run_bench field link --profile field --sites 30 --servers 30 --laptops 30 --files 500 --max-size 8MiB --duration 40s \
    --watchers 60 &
run_bench hot-file 'any size' --profile fibre --sites 20 --servers 20 --laptops 20 --files 1 --duration 20s \
    --workload hot-append --size 1KiB &
wait

run_bench rate '1 MiB' --workload creates --size 4KiB --read-percent 1 --rate 4000 --duration 5s

for directory in source/{1..500}; do
    mkdir -p "$directory"
    head -c $((20 * 4096)) /dev/urandom | split --bytes 4096 - "$directory/"
done
run_testbed tree scenario --profile fibre --sites 6 --servers 12 --laptops 6 tree source
grep ' files on ' tree.log
