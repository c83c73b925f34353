#!/usr/bin/env bash
# Usage: check-promises.sh BINARY_DIRECTORY [OLD_BINARY...]
# Checks the promises under faults with the optimized `meshdrive` and `meshdrive-testbed` in BINARY_DIRECTORY, and the upgrade
# from each OLD_BINARY. It needs root, and the packages of .ci/checks/66-upgrade.sh. SEED selects the schedules.
set -euo pipefail

# The timeouts of a fleet assume that it gets about this many cores.
readonly CORES_PER_RUN=6
BINARIES=$(realpath "${1:?expected the directory of the binaries}")
mapfile -t old_binaries < <(if (($# > 1)); then realpath "${@:2}"; fi)
LOG_DIRECTORY=$(mktemp --directory --tmpdir meshdrive-promises.XXXXXX)
export BINARIES LOG_DIRECTORY SEED=${SEED:-1}
cd "$(dirname "$0")/.."

run_faults() {
    "$BINARIES/meshdrive-testbed" faults --binary "$BINARIES/meshdrive" --seed "$SEED" "$@"
}

# $1 is a name, a space and a shell command. Runs the command, and prints its result.
run_check() {
    local name=${1%% *} start_seconds=$SECONDS result=passed
    bash -c "${1#* }" &> "$LOG_DIRECTORY/$name.log" || result=FAILED
    echo "$result in $((SECONDS - start_seconds)) s: $name"
    grep -E '^(VIOLATION|checked [0-9]+ versions|evidence|Error|Line [0-9]+)' "$LOG_DIRECTORY/$name.log" | sed 's/^/    /' || true
    [[ $result == passed ]]
}
export -f run_faults run_check

readonly FIBRE='run_faults --profile fibre --max-fault-duration 5s'
readonly PEER_FAULTS=kill,pause,crash-loop,old-disk,wipe,isolate-site,one-way-partition,restart-all
# The longest come first.
checks=(
    "collection $FIBRE --rate 15 --duration 100s --retention 5s --collect-records --added-servers 2 --set repair_delay=5
        --cache-quota 1MB --workloads imports,restores,small-edits,pins --only $PEER_FAULTS"
    "homes $FIBRE --rate 10 --duration 100s --servers 15 --homes 3 --workloads imports,swaps,directories
        --only home-outage,move-home,restart-isolated-site,$PEER_FAULTS"
    "access $FIBRE --rate 5 --duration 100s --workloads access,read-only --only remove-members,drain,$PEER_FAULTS"
    "access-in-homes $FIBRE --rate 5 --duration 80s --servers 15 --homes 1 --workloads access,read-only --only home-outage,$PEER_FAULTS"
    "every-fault $FIBRE --rate 20 --duration 80s --workloads imports,directories,swaps,pins,pinned-writes,webdav,command-line"
    "field run_faults --profile field --max-fault-duration 5s --rate 10 --duration 60s --workloads directories,small-edits"
    "procedures run_faults --rate 10 --duration 60s --cache-quota 1MB --workloads imports,slow-uploads
        --procedures rolling-restart,replace-disks,retire-server,lost-laptop,restart-without-one,lost-servers"
)
for index in "${!old_binaries[@]}"; do
    old_binary=$(printf %q "${old_binaries[index]}")
    checks+=(
        "upgrade-$index bash tests/upgrade/test-release.sh $old_binary \"\$BINARIES/meshdrive\""
        "upgrade-$index-under-load run_faults --upgrade-from $old_binary --rate 10 --duration 90s --max-fault-duration 3s
            --workloads pins,webdav --only kill,pause,old-disk"
    )
done

echo "Logs: $LOG_DIRECTORY"
printf '%s\0' "${checks[@]//$'\n'/}" |
    xargs --null --max-args 1 --max-procs "${JOBS:-$((($(nproc) + CORES_PER_RUN - 1) / CORES_PER_RUN))}" bash -c 'run_check "$@"' run_check
rm -r "$LOG_DIRECTORY"
echo "All checks passed in $SECONDS s"
