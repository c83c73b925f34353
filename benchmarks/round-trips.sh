#!/bin/bash
# Measures everyday tasks of one laptop in WAN round trips, on the emulated `fibre` network. It needs root.
# Usage: benchmarks/round-trips.sh [BINARY [TESTBED [TASK_PATTERN]]]
# A round trip is ROUND_TRIP_MS of elapsed time, 60 by default, so local work counts too. On a busy machine, 300 leaves
# little but the sequential round trips. The records that the laptop certifies do not depend on the load.
# A laptop at another site checks each result.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
task_pattern=${3:-.}
round_trip_ms=${ROUND_TRIP_MS:-60}
repeat_count=5
file_count=20
repository_file_count=100
site=jobs/$$/site

if [ -z "${HAS_FLEET:-}" ]; then
    HAS_FLEET=1 exec "$testbed" scenario --binary "$binary" --profile fibre --sites 6 --servers 12 --laptops 2 \
        --round-trip "${round_trip_ms}ms" run "$0" "$binary" "$testbed" "$task_pattern"
fi

work_directory=$(mktemp -d)
cd "$work_directory"
export HOME=$PWD XDG_DATA_HOME=$PWD/data MESHDRIVE_DATA_DIR=$MESHDRIVE_CLUSTER_DIR/laptop-0
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work_directory"' EXIT

call_http() {
    curl -fsS --unix-socket "$MESHDRIVE_DATA_DIR/api.sock" "http://localhost/$1" "${@:2}"
}

count_records() {
    call_http metrics | awk '/^meshdrive_consensus_(certified_records|fast_commits)/ { sum += $2 } END { print sum }'
}

read_remote_file() {
    MESHDRIVE_DATA_DIR=$MESHDRIVE_CLUSTER_DIR/laptop-1 "$binary" cat --consistency latest "$1"
}

save_as_colleague() {
    seq "$2" | MESHDRIVE_DATA_DIR=$MESHDRIVE_CLUSTER_DIR/laptop-1 "$binary" put --force - "$1"
    "$binary" ls --consistency latest "$1"
}

wait_for_version() {
    curl -fsS --unix-socket "$MESHDRIVE_CLUSTER_DIR/laptop-1/api.sock" "http://localhost/v1/files/$1?min_version=$2"
}

# measure_task NAME RUN_COUNT OPERATION_COUNT SCRIPT [CHECK [PREPARATION]]: prints the cost of one of the operations that
# each run of SCRIPT makes. $run is the number of the run.
# shellcheck disable=SC2034
measure_task() {
    [[ $1 =~ $task_pattern ]] || return 0
    local run start_time durations=() record_count
    record_count=$(count_records)
    for run in $(seq "$2"); do
        eval "${6:-}" > /dev/null
        start_time=$(date +%s%N)
        eval "$4" > /dev/null
        durations+=($(($(date +%s%N) - start_time)))
        sleep 0.3
    done
    record_count=$(($(count_records) - record_count))
    mapfile -t durations < <(printf '%s\n' "${durations[@]}" | sort -n)
    printf '%-44s%10.1f%10.1f%10.1f\n' "$1" "$((durations[$2 / 2] / $3 / round_trip_ms))e-6" \
        "$((durations[-1] / $3 / round_trip_ms))e-6" "$((record_count * 10 / $2 / $3))e-1"
    eval "${5:-}"
}

mkdir source
head -c $((file_count * 4096)) /dev/urandom | split --bytes 4096 - source/
mkdir repository
head -c $((repository_file_count * 4096)) /dev/urandom | split --bytes 4096 - repository/
git -C repository init --quiet --initial-branch main
git -C repository add .
git -C repository -c user.name=test -c user.email=test@example.org commit --quiet --message files
{ echo WKT,name; seq -f '"POINT (%g 1)",site' 10; } > points.csv
mkdir seed
ogr2ogr seed/points.gpkg points.csv
ogr2ogr seed/points.shp points.csv
sqlite3 seed/rows.db 'CREATE TABLE rows (value)'
for name in overwrite sed vim cli dav; do echo 0 > "seed/$name"; done
for index in $(seq "$repeat_count"); do touch "seed/cli-$index" "seed/dav-$index"; done
cp -r source seed/removed
"$binary" put --recursive seed $site > /dev/null
"$binary" --json mount drive > mount.log &
until [ -s mount.log ]; do kill -0 $!; sleep 0.1; done
# A laptop commits in one round trip once it has its roster lease.
sleep 5

printf '%-44s%10s%10s%10s\n' 'Round trips and records' median worst records
# shellcheck disable=SC2016
{
    measure_task 'mount: overwrite' $repeat_count 1 'echo $run > drive/$site/overwrite' \
        '[ "$(read_remote_file $site/overwrite)" = $run ]'
    measure_task "mount: overwrite a colleague's unread file" 3 1 'echo $run > drive/$site/unread-$run' '' \
        'save_as_colleague $site/unread-$run 1; save_as_colleague $site/unread-$run 2'
    measure_task "mount: overwrite after a colleague's turn" 3 1 'echo 0 | cat local - > drive/$site/turns' '' \
        'save_as_colleague $site/turns $run; save_as_colleague $site/turns 1$run; cp drive/$site/turns local'
    measure_task 'mount: sed -i' $repeat_count 1 'sed -i s/.*/$run/ drive/$site/sed' \
        '[ "$(read_remote_file $site/sed)" = $run ]'
    measure_task 'mount: cp -r, each file' 3 $file_count 'cp -r source drive/$site/cp-$run' \
        'read_remote_file $site/cp-$run/aa | cmp - source/aa'
    measure_task 'mount: rsync -a, each file' 1 $file_count 'rsync -a source/ drive/$site/rsync' \
        'read_remote_file $site/rsync/aa | cmp - source/aa'
    measure_task 'mount: rm -r, each file' 1 $file_count 'rm -r drive/$site/removed' \
        'if read_remote_file $site/removed/aa 2> /dev/null; then false; fi'
    measure_task 'mount: sqlite3 process with one commit' $repeat_count 1 \
        'sqlite3 drive/$site/rows.db "INSERT INTO rows VALUES ($run)"' \
        'read_remote_file $site/rows.db | cmp - drive/$site/rows.db'
    measure_task 'mount: each of 20 commits of one connection' 3 20 \
        'seq -f "INSERT INTO rows VALUES (%g);" 20 | sqlite3 -bail drive/$site/rows.db' \
        'read_remote_file $site/rows.db | cmp - drive/$site/rows.db'
    measure_task 'mount: ogr2ogr -append, GeoPackage' 3 1 'ogr2ogr -append drive/$site/points.gpkg points.csv' \
        'read_remote_file $site/points.gpkg > copy.gpkg; [ "$(sqlite3 copy.gpkg "SELECT count(*) FROM points")" = 40 ]'
    measure_task 'mount: ogr2ogr -append, shapefile' 3 1 'ogr2ogr -append drive/$site/points.shp points.csv' \
        'read_remote_file $site/points.shp | cmp - drive/$site/points.shp'
    measure_task 'mount: vim, from start to exit' 3 1 'vim --clean -es -c "s/.*/$run/" -c wq drive/$site/vim' \
        '[ "$(read_remote_file $site/vim)" = $run ]'
    measure_task "mount: git clone of $repository_file_count files" 1 1 'git clone --quiet "file://$PWD/repository" drive/$site/git' \
        'read_remote_file $site/git/aa | cmp - repository/aa'
    measure_task 'mount: new file, until a colleague has it' $repeat_count 1 \
        'cp source/aa drive/$site/new-$run; wait_for_version $site/new-$run 1'
    measure_task 'WebDAV: overwrite' $repeat_count 1 'echo $run > local; call_http dav/$site/dav -T local' \
        '[ "$(read_remote_file $site/dav)" = $run ]'
    measure_task "WebDAV: overwrite after a colleague's turn" 3 1 'echo 0 >> local; call_http dav/$site/dav-turns -T local' '' \
        'save_as_colleague $site/dav-turns $run; save_as_colleague $site/dav-turns 1$run; call_http dav/$site/dav-turns > local'
    measure_task 'WebDAV: new file' $repeat_count 1 'call_http dav/$site/dav-new-$run -T source/aa'
    measure_task 'WebDAV: new directory' $repeat_count 1 'call_http dav/$site/dav-directory-$run -X MKCOL'
    measure_task 'WebDAV: rename' $repeat_count 1 \
        'call_http dav/$site/dav-$run -X MOVE -H "Destination: http://localhost/dav/$site/dav-moved-$run"'
    measure_task 'WebDAV: delete' $repeat_count 1 'call_http dav/$site/dav-moved-$run -X DELETE'
    measure_task 'command line: overwrite' $repeat_count 1 'echo $run | "$binary" put --force - $site/cli' \
        '[ "$(read_remote_file $site/cli)" = $run ]'
    measure_task 'command line: new file' $repeat_count 1 '"$binary" put source/aa $site/cli-new-$run'
    measure_task 'command line: new directory' $repeat_count 1 '"$binary" mkdir $site/cli-directory-$run'
    measure_task 'command line: rename' $repeat_count 1 '"$binary" mv $site/cli-$run $site/cli-moved-$run'
    measure_task 'command line: delete' $repeat_count 1 '"$binary" rm $site/cli-moved-$run'
    if [[ 'sync: ' =~ $task_pattern ]]; then
        "$binary" put --recursive source $site/synchronized > /dev/null
        "$binary" sync --once synchronized $site/synchronized > /dev/null
        "$binary" sync synchronized $site/synchronized > sync.log &
        sleep 3
    fi
    measure_task 'sync: new file, until a colleague has it' $repeat_count 1 \
        'cp source/aa synchronized/new-$run; wait_for_version $site/synchronized/new-$run 1'
    measure_task 'sync: overwrite, until a colleague has it' $repeat_count 1 \
        'echo $run > synchronized/aa; wait_for_version $site/synchronized/aa $((run + 1))'
}
