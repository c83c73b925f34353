#!/bin/bash
# Measures uploads over limited uplinks with one binary, and prints a table. It needs root, and takes under 4 minutes.
# Usage: benchmarks/uploads.sh [BINARY [PATTERN]]    where PATTERN is a regular expression that selects rows by name
# All rows run at once, each on its own emulated WAN. journal/earlier-figures.md explains the columns and their goals.
# SEED seeds the content and the packet loss. TESTBED is the load generator; the default is this tree's release build.
set -euo pipefail

release_directory=$(dirname "$0")/../target/release
testbed=$(realpath "${TESTBED:-$release_directory/meshdrive-testbed}")
binary=$(realpath "${1:-$release_directory/meshdrive}")
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT

# A name has the uplink in Mbit/s, the interface and the files. One copy takes about 40 s in each row.
rows=(
    "0.5-sync-300K    --rates 0.5 --interface sync --files 8 --sizes 300KB --fibre-sites 2"
    "15to1-sync-3M    --initial-rate 15 --rates 1 --interface sync --files 2 --fibre-sites 2"
    "1-burst-100K     --rates 1 --interface burst --files 50 --sizes 100KB --link lte"
    "2-put-10K        --rates 2 --files 700 --sizes 10KB"
    "3-geo-put-1M     --rates 3 --files 15 --sizes 1MB --link geo"
    "5-page-3M        --rates 5 --interface page --files 8 --probe-interval 2s"
    "10-mount-4M      --rates 10 --interface mount --files 12 --sizes 4MB --link lte"
    "15-put-3M        --files 25 --fibre-sites 2 --probe-interval 500ms"
    "15-put-64M       --files 1 --sizes 64MiB --probe-interval 500ms"
    "15-4x-burst-mix  --laptops 4 --interface burst --files 12 --sizes 10KB,300KB,1MB,5MB --probe-interval 500ms"
    "15,3-2x-sync-2M  --rates 15,3 --laptops 2 --interface sync --files 12 --sizes 2MB --fibre-sites 2"
    "8-faults-mix     --rates 8 --interface burst --files 24 --sizes 200KB,2MB,200KB,5MB --fault-duration 4s"
    "100-put-mix      --rates 100 --files 100 --sizes 100KB,1MB,4MB,12MB --probe-interval 200ms"
    "office-100-put   --rates 100 --link fibre --fibre-sites 1 --files 3000 --sizes 20KB,50KB,400KB"
)

for row in "${rows[@]}"; do
    read -r name arguments <<< "$row"
    [[ $name =~ ${2:-.} ]] || continue
    # The mount namespace ends a mount that a stopped row leaves behind.
    # shellcheck disable=SC2086
    TMPDIR=$work_directory timeout 225 unshare --mount "$testbed" uploads --binary "$binary" --seed "${SEED:-1}" \
        $arguments > "$work_directory/$name.row" 2> >(cut -c 1-200 | sed -n "1,3s/^/$name: /p" >&2) &
done
wait

print_row() {
    printf '%-16s %8s %6s %6s %5s %10s %10s %8s %11s\n' "$@"
}

print_row row saved failed copies time save_p99 lease_p99 not_live metered
for row in "${rows[@]}"; do
    name=${row%% *}
    # shellcheck disable=SC2046
    [ ! -e "$work_directory/$name.row" ] || print_row "$name" $(cat "$work_directory/$name.row")
done
