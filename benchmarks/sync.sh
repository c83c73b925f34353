#!/bin/bash
# Times synchronized directories of laptops at 6 sites, on the emulated `fibre` network. It needs root.
# Usage: benchmarks/sync.sh [TOOL_DIRECTORY [PHOTO_BYTES [FILE_COUNT]]]
# TOOL_DIRECTORY has the output of `cargo build --release --workspace --bins --examples`.
set -euo pipefail

tool_directory=$(realpath "${1:-target/release}")
photo_bytes=${2:-500000}
file_count=${3:-100000}
binary=$tool_directory/meshdrive

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$tool_directory/meshdrive-testbed" scenario --binary "$binary" --profile fibre --sites 6 \
        --servers 12 --laptops 6 run "$(realpath "$0")" "$tool_directory" "$photo_bytes" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'stop_jobs; rm -rf "$work_directory"' EXIT

stop_jobs() {
    jobs -p | xargs -r kill
    wait
}

# Usage: sync_until PEER LOCAL PATH FILE_COUNT
sync_until() {
    "$binary" --peer "$1" sync "$2" "$3" > /dev/null &
    local process_id=$!
    until grep -q "/$3 is running: $4 files saved, 0 pending" <("$binary" --peer "$1" status); do
        kill -0 "$process_id"
        sleep 0.1
    done
}

# Usage: print_duration LABEL COMMAND...
print_duration() {
    local start_time=${EPOCHREALTIME/./}
    "${@:2}" > /dev/null
    echo "$1: $(((${EPOCHREALTIME/./} - start_time) / 1000)) ms"
}

read_cpu_ticks() {
    awk '{ print $14 + $15 }' "/proc/$1/stat"
}

mkdir -p laptop-0/{1..30}
for laptop in laptop-{0..5}; do sync_until "$laptop" "$laptop" jobs/2027/survey 0; done
for directory_count in 30 30 1; do
    "$tool_directory/examples/mount-save-to-read" --directory-count "$directory_count" laptop-{0..5} | grep 'until read'
done
stop_jobs

for run in 1 2 3; do
    for name in put sync; do
        mkdir "$name-$run"
        head -c $((2000 * photo_bytes)) /dev/urandom | split -b "$photo_bytes" -d -a 4 --additional-suffix .jpg - "$name-$run/"
    done
    sync -f .
    print_duration "2,000 photos, put -r" "$binary" --peer laptop-0 put -r "put-$run" "photos/put-$run"
    print_duration "2,000 photos, sync" sync_until laptop-0 "sync-$run" "photos/sync-$run" 2000
    stop_jobs
    rm -r "put-$run" "sync-$run"
done

for index in $(seq $((file_count / 100))); do
    mkdir -p "many/$((index % 30))/$index"
    seq -f "$index %g" 100 | split -l 1 -d -a 2 - "many/$((index % 30))/$index/"
done
print_duration "$file_count files, first save" sync_until laptop-1 many many "$file_count"
for run in 1 2 3; do
    stop_jobs
    print_duration "$file_count files, start until current" sync_until laptop-1 many many "$file_count"
done
process_id=$(jobs -p)
start_ticks=$(read_cpu_ticks "$process_id")
sleep 30
echo "idle for 30 s: $((($(read_cpu_ticks "$process_id") - start_ticks) * 10)) ms of CPU; $(grep VmRSS "/proc/$process_id/status")"
