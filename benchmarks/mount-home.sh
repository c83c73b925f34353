#!/bin/bash
# Times `cp -r` of small files on the mount, into a home and into an ordinary directory, behind a geostationary link.
# Usage: benchmarks/mount-home.sh [BINARY [TESTBED [FILE_COUNT]]]
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
file_count=${3:-200}

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --profile field --sites 4 --servers 16 --laptops 4 \
        run "$0" "$binary" "$testbed" "$file_count"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work_directory"' EXIT

# measure_command LABEL FILE_COUNT COMMAND...
measure_command() {
    local start_time
    start_time=$(date +%s%N)
    "${@:3}"
    printf '%-36s %6d ms for each file\n' "$1" $((($(date +%s%N) - start_time) / 1000000 / $2))
}

for index in $(seq 0 $((file_count - 1))); do
    mkdir -p "tree/$((index / 20))"
    head -c 10240 /dev/urandom > "tree/$((index / 20))/$index"
done
"$binary" --peer server-0 volume create camp --home site-3 > /dev/null
"$binary" --peer laptop-3 --json mount drive > mount.log &
until [ -s mount.log ] && [ -d drive/camp ] && mkdir -p drive/camp/job drive/office/job; do kill -0 $!; sleep 0.1; done

measure_command "cp -r into the home" "$file_count" cp -r tree drive/camp/job
measure_command "cp -r over those files" "$file_count" cp -r tree drive/camp/job
measure_command "rsync -a into the home" "$file_count" rsync -a tree/ drive/camp/job/mirror
# shellcheck disable=SC2016
measure_command "a shell's redirection in the home" 20 sh -c 'for name in $(seq 20); do date > drive/camp/job/$name; done'
measure_command "cp -r into an ordinary directory" 20 cp -r tree/0 drive/office/job
diff -r tree drive/camp/job/tree
diff -r tree drive/camp/job/mirror
measure_command "rm -r in the home" "$file_count" rm -r drive/camp/job/mirror
