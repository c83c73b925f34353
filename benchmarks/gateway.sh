#!/bin/bash
# Times smbclient on a gateway at an emulated fibre site, and then measures the gateway's memory with many connected users.
# Usage: benchmarks/gateway.sh [BINARY [TESTBED [USER_COUNT]]]
# It needs root and the packages of .ci/checks/68-gateway.sh.
set -euo pipefail

binary=$(realpath "${1:-target/release/meshdrive}")
testbed=${2:-target/release/meshdrive-testbed}
user_count=${3:-80}

if [ -z "${STAGE:-}" ]; then
    STAGE=fleet exec "$testbed" scenario --binary "$binary" --profile fibre --sites 3 --servers 9 --laptops 1 \
        run "$0" "$binary" "$testbed" "$user_count"
elif [ "$STAGE" = fleet ]; then
    server_id=$(pgrep --oldest --full "$MESHDRIVE_CLUSTER_DIR/server-0( |$)")
    STAGE=site exec nsenter --net --target "$server_id" "$0" "$binary" "$testbed" "$user_count"
fi

work_directory=$(mktemp -d)
chmod 711 "$work_directory"
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data MESHDRIVE_GATEWAY_DIR=$PWD/gateway
trap 'jobs -p | xargs -r kill 2> /dev/null || true; wait; rm -rf --one-file-system "$work_directory"' EXIT

# add_user INDEX
add_user() {
    "$binary" --peer server-0 --json invite "smb$1" --unattended | sed 's/.*"ticket":"\([^"]*\)".*/\1/' |
        "$binary" gateway add-user - --site site-0 --peer-listen "0.0.0.0:$((27400 + $1))" | sed 's/.* //' > "password-$1"
}

wait_until_ready() {
    until "$binary" gateway status > /dev/null; do kill -0 "$gateway_id"; sleep 0.5; done
}

# run_client INDEX SHARE [ARGUMENT...]
run_client() {
    smbclient --configfile gateway/samba/smb.conf --user "smb$1%$(cat "password-$1")" "//127.0.0.1/$2" "${@:3}" &> "client-$1.log" ||
        { cat "client-$1.log" >&2; false; }
}

# measure_milliseconds SHARE COMMANDS
measure_milliseconds() {
    local start_time
    start_time=$(date +%s%N)
    run_client 1 "$1" --command "$2"
    echo $((($(date +%s%N) - start_time) / 1000000))
}

# Prints the proportional set size of the gateway's processes by program, in MB.
print_memory() {
    for pattern in "peer serve" "gateway mount" "^smbd"; do
        pgrep --full --list-full "$pattern" | awk -v directory="$MESHDRIVE_GATEWAY_DIR" 'index($0, directory) { print "/proc/" $1 "/smaps_rollup" }' |
            xargs cat | awk -v label="$pattern" '/^Pss:/ { sum += $2 } END { printf "  %-14s %5d MB\n", label, sum * 1024 / 1e6 }'
    done
}

"$binary" --peer server-0 volume create home --home site-0 > /dev/null
add_user 1
"$binary" gateway serve --listen 127.0.0.1 &> gateway.log &
gateway_id=$!
wait_until_ready
# The same Samba serves a local directory.
install -d -o "$(stat --format %u gateway/users/smb1/peer)" local
printf '[local]\npath = %s/local\nread only = no\noplocks = no\n' "$PWD" >> gateway/samba/smb.conf
mkdir small
for index in $(seq 200); do head -c 10240 /dev/urandom > "small/$index"; done
head -c 200M /dev/urandom > large
run_client 1 drive --command "mkdir office; mkdir home/small; put large home/large; get home/large /dev/null"
run_client 1 local --command "put large"
login_ms=$(measure_milliseconds drive pwd)

for directory in office home; do
    commands="cd $directory"
    for index in $(seq 0 10); do
        head -c 2M /dev/urandom > "drawing-$index"
        commands+="; put drawing-$index sav$index.tmp; del plan.bak; rename plan.dwg plan.bak; rename sav$index.tmp plan.dwg"
    done
    run_client 1 drive --command "put drawing-0 $directory/plan.dwg; put drawing-0 $directory/plan.bak"
    echo "An AutoCAD save of 2 MB in $directory: $((($(measure_milliseconds drive "$commands") - login_ms) / 11)) ms"
    "$binary" --peer server-0 cat --consistency latest "$directory/plan.dwg" | cmp - drawing-10
done
echo "Files of 10 KB into a home: $((200000 / ($(measure_milliseconds drive 'lcd small; cd home/small; prompt; mput *') - login_ms))) a second"
"$binary" --peer server-0 check small home/small > /dev/null
for location in drive:home/large local:large; do
    elapsed_ms=$(($(measure_milliseconds "${location%:*}" "get ${location#*:} copy") - login_ms))
    echo "A cached file of 200 MiB from the share ${location%:*}: $((209715 / elapsed_ms)) MB/s"
    cmp large copy
done

for index in $(seq 2 "$user_count"); do add_user "$index"; done
wait_until_ready
mkfifo idle
exec 3<> idle
for index in $(seq "$user_count"); do
    run_client "$index" drive --command "ls home/small/*; get home/plan.dwg /dev/null; put drawing-1 home/drawing-$index"
    run_client "$index" drive < idle 3>&- &
done
sleep 15
echo "Memory with $user_count connected users, each of whom has listed 200 files, read 2 MB and saved 2 MB:"
print_memory
exec 3>&-
