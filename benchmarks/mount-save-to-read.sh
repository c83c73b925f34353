#!/bin/bash
# Times save-to-read between the mounts of 6 laptops at 6 sites, on the emulated `fibre` network. It needs root.
# Usage: benchmarks/mount-save-to-read.sh [BINARY [TOOL_DIRECTORY [DURATION]]]
# TOOL_DIRECTORY has the output of `cargo build --release --workspace --bins --examples`.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
tool_directory=$(realpath "${2:-target/release}")
duration=${3:-15s}

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$tool_directory/meshdrive-testbed" scenario --binary "$binary" --profile fibre --sites 6 \
        --servers 12 --laptops 6 run "$0" "$binary" "$tool_directory" "$duration"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work_directory"' EXIT

mkdir -p survey/{1..30}
"$binary" --peer laptop-0 put --recursive survey jobs/2027/survey > /dev/null
for laptop in laptop-{0..5}; do
    XDG_DATA_HOME=$PWD/$laptop-data "$binary" --peer "$laptop" --json mount "$laptop" > "$laptop.log" &
    until [ -s "$laptop.log" ]; do kill -0 $!; sleep 0.1; done
done
# A laptop commits in one round trip once it has its roster lease.
sleep 5
for directory_count in 30 1; do
    "$tool_directory/examples/mount-save-to-read" --duration "$duration" --directory-count "$directory_count" \
        laptop-{0..5}/jobs/2027/survey
done
