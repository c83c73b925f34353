#!/bin/bash
# Measures one binary against the speed goals in docs/performance.md, and prints one line for each. It needs root and jq.
# Usage: benchmarks/goals.sh [BINARY [STAGE...]]    where a stage is headline, faults, kinds, crowds, overload, homes, loaded, events or tree
# SEED seeds the load, and ROWS is a regular expression that selects rows by name.
# The logs of a run that fails or panics are kept, in a directory that its line names.
# The load generator is always this tree's release build. The fleets run one at a time, and need 32 cores.
set -euo pipefail

release_directory=$(realpath "$(dirname "$0")/../target/release")
binary=$(realpath "${1:-$release_directory/meshdrive}")
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
cd "$work_directory"

# Runs the testbed's subcommand $2 with the remaining arguments, and writes its output to $1.log.
run_testbed() {
    local status=0 log_directory
    timeout 180 "$release_directory/meshdrive-testbed" "$2" --binary "$binary" --seed "${SEED:-1}" --output "$1" \
        "${@:3}" &> "$1.log" || status=$?
    if grep --recursive --no-messages --include '*.log' --max-count 1 --after-context 1 'panicked at' "$1.log" "$1" ||
        [ "$status" != 0 ]; then
        log_directory=$(mktemp --directory --tmpdir "meshdrive-$1-logs.XXXXXX")
        find . -path "./$1[./]*" -name '*.log' -exec cp --parents --target-directory "$log_directory" {} +
        echo "$1: exit status $status, logs in $log_directory. $(tail -n 1 "$1.log" | cut -c 1-120)"
    fi
    # Otherwise the writeback of this fleet's data would delay the syncs of the next.
    rm -rf --one-file-system "$1"
}

# Prints the p50 and p99 of save-to-read in ms for the groups that match $2. A null is a failed save or read.
run_bench() {
    [[ $1 =~ ${ROWS:-.} ]] || return 0
    run_testbed "$1" bench --json "$1.json" --warmup "${WARMUP:-3s}" "${@:3}"
    [ ! -s "$1.json" ] || jq --raw-output --arg name "$1" --arg pattern "$2" '
        def round_ms: if . then round else . end;
        [.. | objects | select(.save_to_read_ms)] as $groups
        | [$groups[] | select(.name | test($pattern))
            | "\(.name) \(.save_to_read_ms.p50 | round_ms)/\(.save_to_read_ms.p99 | round_ms)"
                + if $name | startswith("home-") then " save \(.saved_ms.p50 | round_ms)/\(.saved_ms.p99 | round_ms)" else "" end
                + if .name | startswith("link") then " floor \(.floor_ms.p99 | round_ms)" else "" end]
        + [$groups[] | select(.name == "any size") | "\(.failed_save_count) of \(.saved_ms.count) failed"]
        + [.headline.failure_ms | to_entries[] | "\(.value.count) \(.key) after \(.value.p99 | round_ms)"]
        + [.headline.successful_save_ms | select($name | test("^crowd|^overload"))
            | "\(.count) saved after \(.p50 | round_ms)/\(.p99 | round_ms)/\(.max | round_ms)"]
        + [.slowest_kinds | select(length > 1) | "slowest 1% \(tojson)"]
        + [.watcher_delay_ms | values | "last watcher p99 \(.p99 | round_ms)"]
        + [.resources | to_entries[] | select(.key | test("idle laptop (CPU|RSS)"))
            | "\(.key) \(.value.p50 * 100 | round / 100)"]
        | "\($name): \(join("; "))"' "$1.json"
}

export RUST_BACKTRACE=1 RUST_LIB_BACKTRACE=0
sites=(--profile fibre --sites 6 --laptops 24)
fleet=("${sites[@]}" --servers 18)
small_files=("${fleet[@]}" --files 300 --size 64KiB --duration 15s)
large_files=("${fleet[@]}" --files 20 --workload creates --duration 12s)

run_headline_stage() {
    run_bench new-files '1 MiB' "${small_files[@]}" --workload creates
    run_bench office 'up to|crowd|shapefile' "${fleet[@]}" --files 2000 --duration 30s --workload office
}

run_faults_stage() {
    run_bench kill during "${small_files[@]}" --workload creates --fault kill --victims server-0
    run_bench pause during "${small_files[@]}" --workload creates --fault pause --victims server-0,server-1
    run_bench lost-site during "${sites[@]}" --servers 6 --files 300 --size 64KiB --duration 15s --workload creates \
        --fault kill --victims server-0
    run_bench removal during "${small_files[@]}" --workload creates --fault remove --victims laptop-0
    grep --no-messages 'the removal of' removal.log || true
}

run_kinds_stage() {
    run_bench loss '1 MiB' "${small_files[@]}" --workload creates --loss-percent 0.5
    run_bench new-directories '1 MiB' "${small_files[@]}" --workload new-directories
    run_bench 1MiB-files 'any size' "${large_files[@]}" --size 1MiB --rate 10
    run_bench range-edits '1 MiB' "${fleet[@]}" --workload range-edits --files 32 --file-size 16MiB --size 4KiB \
        --rate 20 --duration 12s
    run_bench 4096KiB-files 'any size' "${large_files[@]}" --size 4096KiB --rate 2
    run_bench 4300KiB-files 'any size' "${large_files[@]}" --size 4300KiB --rate 2
    run_bench hot-file 'any size' --profile fibre --sites 20 --servers 20 --laptops 20 --files 1 --duration 12s \
        --workload hot-append --size 1KiB
}

# Each row is one crowd. Its saves share 120 laptops.
run_crowds_stage() {
    local crowd=(--profile fibre --sites 12 --servers 24 --laptops 120 --files 1 --rate 0.01 --duration 1s)
    WARMUP=0s run_bench crowd-creates '1 MiB' "${crowd[@]}" --workload crowd-creates --crowd-size 240 --size 4KiB
    WARMUP=0s run_bench crowd-appends '1 MiB' "${crowd[@]}" --workload crowd-appends --crowd-size 600 --read-percent 10
}

# 6 servers share one core, and 40 laptops the others.
run_overload_stage() {
    cat > confined-binary << EOF
#!/bin/sh
case "\$*" in serve*/server-*) cores=0 ;; *) cores=1-$(($(nproc) - 1)) ;; esac
exec taskset --cpu-list \$cores "$binary" "\$@"
EOF
    chmod +x confined-binary
    for rate in 100 200 400 1000; do
        binary=$PWD/confined-binary run_bench "overload-$rate" '^$' --profile fibre --sites 3 --servers 6 --laptops 40 \
            --files 100 --workload creates --size 4KiB --rate "$rate" --read-percent 1 --duration 10s
    done
}

# The last two rows differ only in their homes, a third of which are at the two sites that are cut off.
run_homes_stage() {
    run_bench home-of-3 '1 MiB' "${small_files[@]}" --workload creates --homes 1 --save-in-home
    run_bench home-of-4 '1 MiB' "${sites[@]}" --servers 24 --files 300 --size 64KiB --duration 15s --workload creates \
        --homes 1 --save-in-home
    for count in 0 30; do
        run_bench "outage-$count-homes" during "${fleet[@]}" --files 300 --size 64KiB --duration 36s --workload creates \
            --nat-sites 2 --homes "$count" --fault outage --victims server-4,server-5
    done
}

# Three busy loops for each core emulate a shared machine.
run_loaded_stage() (
    trap 'kill $(jobs -p)' EXIT
    for _ in $(seq $((3 * $(nproc)))); do
        timeout 100 sh -c 'while :; do :; done' &
    done
    run_bench loaded '1 MiB' "${small_files[@]}" --workload creates
)

run_events_stage() {
    run_bench watchers '1 MiB' "${small_files[@]}" --workload creates --watchers 42 --idle 10s
    run_bench field link --profile field --sites 30 --servers 30 --laptops 30 --files 500 --max-size 8MiB \
        --duration 40s --watchers 60
}

run_tree_stage() {
    for directory in source/{1..500}; do
        mkdir -p "$directory"
        head -c $((20 * 4096)) /dev/urandom | split --bytes 4096 - "$directory/"
    done
    run_testbed tree scenario --profile fibre --sites 6 --servers 12 --laptops 6 tree source
    grep ' files on ' tree.log
}

stages=("${@:2}")
[ $# -gt 1 ] || stages=(headline faults kinds crowds overload homes loaded events tree)
for stage in "${stages[@]}"; do
    "run_${stage}_stage"
done
