#!/usr/bin/env bash
# A short fault run with every additional workload and with expiring versions. It needs root.
set -euo pipefail

target/release/meshdrive-testbed faults --profile fibre --rate 5 --duration 15s --max-fault-duration 2s \
  --workloads directories,large-files,pins,restores,small-edits,webdav --retention 4s --cache-quota 1MB
