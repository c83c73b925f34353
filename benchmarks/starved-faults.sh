#!/bin/bash
# Runs the fault test of 24 peers on `field` with few cores, and prints the checker's verdict. It needs root.
# Usage: benchmarks/starved-faults.sh BINARY SEED [ARGUMENT...]    where the arguments are those of `faults`
# CORES is the list for taskset. TESTBED names the load generator, by default this tree's release build.
# The faults are those that existed when journal/bugs/k59-old-fault-seeds.md was written, so a seed has that schedule.
set -euo pipefail

testbed=${TESTBED:-$(dirname "$0")/../target/release/meshdrive-testbed}
faults=kill,crash-loop,pause,wipe,old-disk,restart-all,throttle-all,isolate-site,one-way-partition
faults+=,remove-members,drain,replace-server,retire-servers,bit-flip
workloads=directories,large-files,pins,restores,webdav
arguments=("${@:3}")
if [ "$2" = 56 ]; then
    workloads+=,pinned-writes
    arguments+=(--watcher-stride 4)
fi
exec taskset --cpu-list "${CORES:-0-5}" "$testbed" faults --binary "$1" --seed "$2" --profile field --sites 10 --servers 10 \
    --laptops 14 --retention 60s --cache-quota 1MB --only "$faults" --workloads "$workloads" --duration "${DURATION:-8m}" \
    "${arguments[@]}"
