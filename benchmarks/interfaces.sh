#!/bin/bash
# Times saves at one site and first reads at another, through each interface of a local drive of 6 servers.
# Usage: benchmarks/interfaces.sh [BINARY [LARGE_MIB [ROUNDS]]]
# Each operation is one process (meshdrive, curl or cp), as in a script. Every byte read is checked afterwards.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
large_mib=${2:-512}
round_count=${3:-3}
small_count=100
small_bytes=10000

work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data MESHDRIVE_CLUSTER_DIR=$PWD/data/cluster

stop_drive() {
    jobs -p | xargs -r kill
    wait
}
trap 'stop_drive; rm -rf --one-file-system "$work_directory"' EXIT

# Starts a command in the background, and waits for its first line.
start_command() {
    local log
    log=$(mktemp -p .)
    "$binary" --json "$@" > "$log" &
    until [ -s "$log" ]; do kill -0 $!; sleep 0.1; done
}

call_http() {
    curl -fsS --unix-socket "$MESHDRIVE_CLUSTER_DIR/$1/api.sock" "http://localhost/$2" "${@:3}"
}

# save_file INTERFACE LOCAL PATH
save_file() {
    case $1 in
        cli) "$binary" --peer perth-1 put "$2" "$3" ;;
        http) call_http perth-1 "v1/files/$3" -T "$2" ;;
        mount) cp "$2" "perth/$3" ;;
        webdav) call_http perth-1 "dav/$3" -T "$2" ;;
    esac > /dev/null
}

# read_file INTERFACE PATH LOCAL
read_file() {
    case $1 in
        cli) "$binary" --peer kiruna-1 get "$2" "$3" ;;
        http) call_http kiruna-1 "v1/files/$2" -o "$3" ;;
        mount) cp "kiruna/$2" "$3" ;;
        webdav) call_http kiruna-1 "dav/$2" -o "$3" ;;
    esac > /dev/null
}

# measure_files INTERFACE SOURCE COUNT: prints the mean milliseconds of a save and of a read.
measure_files() {
    local names name start_time saved_time read_start_time
    mapfile -t names < <(seq -f "$1-$2-%g" "$3")
    sync -f .
    start_time=$(date +%s%N)
    for name in "${names[@]}"; do save_file "$1" "$2" "$name"; done
    saved_time=$(date +%s%N)
    "$binary" --peer kiruna-1 ls --consistency latest > /dev/null
    read_start_time=$(date +%s%N)
    for name in "${names[@]}"; do read_file "$1" "$name" "$name"; done
    printf '%14.1f' "$(((saved_time - start_time) / $3))e-6" "$((($(date +%s%N) - read_start_time) / $3))e-6"
    for name in "${names[@]}"; do cmp "$2" "$name"; rm "$name"; done
}

head -c "$small_bytes" /dev/urandom > small
head -c "${large_mib}M" /dev/urandom > large
printf '%-8s%14s%14s%14s%14s\n' ms 'small save' 'small read' 'large save' 'large read'
for _ in $(seq "$round_count"); do
    for interface in http cli mount webdav; do
        # A new drive each time keeps the disk use at a few copies of the large file.
        start_command cluster up
        start_command --peer perth-1 mount perth
        start_command --peer kiruna-1 mount kiruna
        printf '%-8s' "$interface"
        measure_files "$interface" small "$small_count"
        measure_files "$interface" large 1
        echo
        stop_drive
        rm -r data
    done
done
