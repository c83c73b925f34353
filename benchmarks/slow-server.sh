#!/bin/bash
# Prints save-to-read in ms before and while one server is slow in its CPU, disk or link. It needs root, jq, tc and cc.
# Usage: benchmarks/slow-server.sh [BINARY [FAULT...]]    where a fault is starved, throttled, disk or link
# TESTBED names the load generator, by default this tree's release build. RATE is the number of saves a second.
set -euo pipefail

release_directory=$(realpath -m "$(dirname "$0")/../target/release")
testbed=$(realpath "${TESTBED:-$release_directory/meshdrive-testbed}")
binary=$(realpath "${1:-$release_directory/meshdrive}")
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
cd "$work_directory"

# Lets the victim run for $1 seconds after each pause of $2 seconds.
throttle_victim() {
    exec 9<> <(:)
    while ((SECONDS < FAULT_SECONDS)); do
        kill -STOP "$VICTIM_PID"
        read -r -t "$2" -u 9 || true
        kill -CONT "$VICTIM_PID"
        read -r -t "$1" -u 9 || true
    done
}

inject_starved() {
    throttle_victim 0.002 0.5
}

inject_throttled() {
    throttle_victim 0.005 0.095
}

inject_disk() {
    touch "$SLOW_DISK_DIRECTORY/$VICTIM_PID"
    sleep "$FAULT_SECONDS"
    rm "$SLOW_DISK_DIRECTORY/$VICTIM_PID"
}

# Limits what the victim sends, and what it receives from its LAN, to 1 Mbit/s with a queue of 50 packets.
inject_link() {
    local devices device direction
    devices=$(ip -json link | jq --raw-output '.[] | select(.flags | index("UP")) | .ifname')
    for device in $devices; do
        tc qdisc add dev "$device" root handle 1: htb
        tc class add dev "$device" parent 1: classid 1:1 htb rate 1mbit
        tc qdisc add dev "$device" parent 1:1 pfifo limit 50
        for direction in sport $([ "$device" != lo ] || echo dport); do
            tc filter add dev "$device" parent 1: protocol ip u32 match ip "$direction" "$VICTIM_PORT" 0xffff flowid 1:1
        done
    done
    sleep "$FAULT_SECONDS"
    for device in $devices; do
        tc qdisc delete dev "$device" root
    done
}

# Delays each sync of a process by 400 ms while $SLOW_DISK_DIRECTORY has a file with its ID.
cc -shared -fPIC -xc - -o slow-disk.so <<'SOURCE'
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay_sync(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
    if (access(path, F_OK) == 0) usleep(400000);
}
int fsync(int descriptor) { delay_sync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { delay_sync(); return syscall(SYS_fdatasync, descriptor); }
SOURCE

export -f throttle_victim inject_starved inject_throttled inject_disk inject_link
export RUST_BACKTRACE=0 SLOW_DISK_DIRECTORY=$work_directory
faults=("${@:2}")
((${#faults[@]})) || faults=(starved throttled disk link)
for fault in "${faults[@]}"; do
    LD_PRELOAD=$work_directory/slow-disk.so "$testbed" bench --binary "$binary" --output "$fault" --json "$fault.json" \
        --profile fibre --sites 4 --servers 8 --laptops 8 --workload creates --files 100 --size 64KiB --rate "${RATE:-50}" \
        --warmup 3s --duration 45s --victims "${VICTIM:-server-0}" --fault command --fault-command "inject_$fault" \
        &> "$fault.log" || echo "$fault: exit status $?. $(tail -n 1 "$fault.log")"
    fault_start=$(jq --null-input 'first(inputs | .fault.start | values)' "$fault/record.jsonl")
    rm -rf --one-file-system "$fault"
    jq --raw-output --arg fault "$fault" --argjson start "${fault_start:-0}" '
        def round_ms: if . then round else "failed" end;
        [.slowest_trials[:12][] | "+\((.scheduled_start - $start) / 1e3 | round) writer \(.writer) "
            + ([.saved_ms, .visible_ms, .fetch_ms] | map(round_ms | tostring) | join("/"))] as $slowest
        | [.. | objects | select(.save_to_read_ms and (.name | test("fault|during")))
            | "\(.name): p50 \(.save_to_read_ms.p50 | round_ms), p99 \(.save_to_read_ms.p99 | round_ms) (saved \(.saved_ms.p99 | round_ms))"]
        | "\($fault): \(join("; "))", "  slowest, in ms after the fault began, saved/visible/read: \($slowest | join(", "))"' "$fault.json"
done
