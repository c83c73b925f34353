#!/bin/bash
# Measures one binary on slow, uneven and overloaded links, and prints one line for each case. It needs root and jq.
# Usage: benchmarks/slow-links.sh BINARY SEED STAGE...    where a stage is busy, field, transfers, rate or overload
# The load generator is always this tree's release build. It needs 32 cores.
set -euo pipefail

testbed=$(realpath "$(dirname "$0")/../target/release/meshdrive-testbed")
binary=$(realpath "$1")
seed=$2
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
cd "$work_directory"
export RUST_BACKTRACE=0

# Runs the testbed's subcommand $2 with the remaining arguments on the cores $CORES, and writes its output to $1.log.
run_testbed() {
    timeout "${TIMEOUT:-150}" taskset --cpu-list "${CORES:-0-31}" \
        "$testbed" "$2" --binary "$binary" --seed "$seed" --output "$1" "${@:3}" &> "$1.log" ||
        echo "$1: exit status $?"
    # Otherwise the writeback of this fleet's data would delay the syncs of the next.
    rm -rf --one-file-system "$1"
}

# Prints the p50 and p99 of save-to-read in ms, with the floor's p99, for the groups that match $2. A null is a failure.
run_bench() {
    run_testbed "$1" bench --json "$1.json" --workload creates --max-size 1MiB --files 100 "${@:3}"
    [ ! -s "$1.json" ] || jq --raw-output --arg name "$1" --arg pattern "$2" '
        def round_ms: if . then round else . end;
        [[.. | objects | select(.save_to_read_ms)][] | select(.name | test($pattern))
            | "\(.name | sub("link |up to "; "")) \(.save_to_read_ms.p50 | round_ms)/\(.save_to_read_ms.p99 | round_ms)"
                + " (\(.floor_ms.p99 | round_ms))"]
        + ["\(.headline.failed_save_count)/\(.headline.saved_ms.count) failed"]
        + ["sent " + ([.resources | to_entries[] | select(.key | test("saved bytes, [^f]"))
            | "\(.key | sub(".*, "; "") | .[:3]) \(.value.p50 * 10 | round / 10)"] | join(" "))]
        | "\($name): \(join("; "))"' "$1.json"
}

# Prints the successful saves a second at the offered rate $1 in each 10 s, their p50 and p99 in ms, and the failed reads.
run_overload() {
    run_testbed "$1-a-second" bench --json "$1.json" --workload creates --size 4KiB --read-percent 1 --files 100 \
        --warmup 1s --duration 20s --rate "$1"
    [ ! -s "$1.json" ] || jq --raw-output --arg rate "$1" '
        [.by_interval[:2][].successful_save_ms | "\(.count / 10 | round)/s \(.p50 | round)/\(.p99 | round)"]
        + ["\(.headline.failed_read_count) failed reads"] | "offered \($rate): \(join("; "))"' "$1.json"
}

# Prints the times of a fan-out as multiples of one copy, and the p99 of small saves as multiples of the quiet one.
run_fan_out() {
    run_testbed "$1" fan-out "${@:2}"
    echo "$1: $(sed -nE 's/^save: .*, ([0-9.]+) times.*/save \1;/p; s/^complete on (\w+).* last: ([0-9.]+).*/\1 \2;/p
        s/^(.*save.*), ms: quiet.* ratio (.*)/\1 \2;/p' "$1.log" | paste -sd ' ')"
}

# Three of these fleets side by side would saturate the cores.
run_busy_stage() {
    for scale in 0.1 0.4 1; do
        run_bench "busy-$scale" 'up to' --profile fibre --sites 30 --servers 30 --laptops 30 --duration 25s \
            --busy-site-percent 50 --link-scale "$scale"
    done
}

run_field_stage() {
    local field=(--profile field --sites 30 --servers 30 --laptops 30 --rate 8 --duration 60s)
    run_bench field link "${field[@]}"
    run_bench third link "${field[@]}" --link-scale 0.333
    TIMEOUT=300 run_bench undeclared link "${field[@]}" --undeclared-links
    run_bench uneven 'up to' --profile fibre --sites 10 --servers 10 --laptops 10 --rate 30 --duration 30s \
        --min-link-share 0.01 --link-change-period 7s --link-queue 500ms
}

run_transfers_stage() {
    local fleet=(--profile fibre --sites 6 --servers 12 --laptops 12 --link-scale 0.1 --size 150MB --floor 12s)
    run_fan_out pinned "${fleet[@]}" &
    run_fan_out unpinned "${fleet[@]}" --unpinned &
}

run_rate_stage() {
    for rate in 2000 3000 4000 5000; do
        run_overload "$rate"
    done
}

# The checker fails a run with mostly refused saves, so an exit status of 1 is expected.
run_overload_stage() {
    CORES=0-7 run_overload 1000 &
    CORES=8-15 run_overload 1500 &
    CORES=16-23 run_overload 3000 &
}

for stage in "${@:3}"; do
    "run_${stage}_stage"
    wait
done
