#!/bin/bash
# A laptop with `sync` renames half of a tree's files and overwrites all. Times the admin's report and the restore, and
# checks that a colleague's save stays and that the laptop saves no conflict copy afterwards.
# Usage: benchmarks/ransomware.sh [BINARY [TESTBED [FILE_COUNT]]]
# The files have 10 KB of random bytes, 100 in each directory. The sites are 60 ms apart.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
file_count=${3:-3000}

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --sites 3 --servers 6 --laptops 2 --profile fibre \
        run "$0" "$binary" "$testbed" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'jobs -p | xargs --no-run-if-empty kill; wait; rm -rf "$work_directory"' EXIT

# wait_for_output PATTERN ARGUMENT...: repeats the command until it prints a matching line, and prints that.
wait_for_output() {
    until { "$binary" "${@:2}" || true; } | grep -E "$1"; do sleep 0.2; done
}

for index in $(seq $((file_count / 100))); do
    mkdir -p "original/$index"
    head -c 1000000 /dev/urandom | split --bytes 10000 - "original/$index/"
done
"$binary" --peer server-1 put -r original jobs/north
"$binary" --peer laptop-1 sync work jobs/north > sync.log 2>&1 &
wait_for_output "$file_count files saved, 0 pending" --peer laptop-1 status

python3 - << 'SCRIPT' &
import os, pathlib, time
for index, path in enumerate(sorted(pathlib.Path("work").glob("*/*"))):
    if index % 2 == 0:
        path = path.rename(f"{path}.locked")
    path.write_bytes(os.urandom(10_000))
    time.sleep(0.005)
SCRIPT
writer_id=$!
TIMEFORMAT='from the first local change to the report: %R s'
time wait_for_output ' has made ' --peer server-0 status
wait "$writer_id"
wait_for_output 'sync paused' --peer server-0 peer list
# The renames continue during the pause.
until [ "$("$binary" --peer server-0 find .locked jobs/north | wc -l)" -ge $((file_count / 2)) ]; do sleep 1; done
wait_for_output ' has made ' --peer server-0 status
echo colleague > original/1/ab
"$binary" --peer server-1 put --force original/1/ab jobs/north/1/ab

read -ra arguments < <("$binary" --peer server-0 status | grep -oP 'meshdrive \Krestore [^`]*')
TIMEFORMAT='restore: %R s'
time "$binary" --peer server-0 "${arguments[@]}"
TIMEFORMAT='repeated restore: %R s'
time "$binary" --peer server-0 "${arguments[@]}"
sleep 30
wait_for_output 'laptop-1' --peer server-0 peer list
wait_for_output 'would ' --peer laptop-1 status
"$binary" --peer laptop-0 check original jobs/north | tail -5
