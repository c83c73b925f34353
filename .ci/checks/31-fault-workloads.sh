#!/usr/bin/env bash
# Short fault runs with the additional workloads: with expiring versions, and with directory swaps. They need root.
set -euo pipefail

target/release/meshdrive-testbed faults --profile fibre --rate 5 --duration 15s --max-fault-duration 2s \
  --workloads directories,large-files,pins,restores,small-edits,webdav --retention 4s --cache-quota 1MB
# Its audit reads every version, so none may expire.
target/release/meshdrive-testbed faults --profile fibre --rate 2 --duration 30s --max-fault-duration 3s \
  --workloads swaps --only pause,isolate-site,kill,one-way-partition
