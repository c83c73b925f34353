#!/bin/bash
# Times `du` of a tree and `ls -l` of one directory on a laptop's mount and on the local disk, without a WAN.
# Usage: benchmarks/scans.sh [BINARY [TESTBED [TREE_FILE_COUNT [DIRECTORY_FILE_COUNT]]]]
# The tree has 100 files in each directory. Other peers save the files, and both listings must be equal.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
tree_file_count=${3:-100000}
directory_file_count=${4:-20000}
run_count=4

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --sites 2 --servers 4 --laptops 2 \
        run "$0" "$binary" "$testbed" "$tree_file_count" "$directory_file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work_directory"' EXIT

# measure_scan ROOT COMMAND...: runs the command in ROOT/site, and prints the milliseconds of each run.
measure_scan() {
    local start_time
    printf '%-20s' "$*"
    for _ in $(seq "$run_count"); do
        start_time=$(date +%s%N)
        (cd "$1/site" && "${@:2}") > /dev/null
        printf '%10d' $((($(date +%s%N) - start_time) / 1000000))
        # The pause outlasts any short-lived cache of the mount.
        [ "$1" = disk ] || sleep 1.5
    done
    echo
}

mkdir -p disk/site/flat
seq -f 'disk/site/flat/%.0f' "$directory_file_count" | xargs touch
for index in $(seq $((tree_file_count / 100))); do
    mkdir -p "disk/site/tree/$((index % 4))/$index"
    touch "disk/site/tree/$((index % 4))/$index"/{1..100}
done
"$binary" --peer laptop-1 mkdir site/tree > /dev/null
# shellcheck disable=SC2016
printf '%s\n' laptop-1 flat server-0 tree/0 server-1 tree/1 server-2 tree/2 server-3 tree/3 |
    xargs --max-args 2 --max-procs 5 sh -c 'XDG_DATA_HOME=$PWD/$1 "$0" --peer "$1" put --recursive "disk/site/$2" "site/$2"' \
        "$binary" > /dev/null
"$binary" --peer laptop-0 --json mount drive > mount.log &
until [ -s mount.log ]; do kill -0 $!; sleep 0.1; done

for root in disk drive; do
    measure_scan "$root" ls -l flat
    measure_scan "$root" du tree
done
diff <(cd disk && find site -printf '%p %y\n' | sort) <(cd drive && find site -printf '%p %y\n' | sort)
