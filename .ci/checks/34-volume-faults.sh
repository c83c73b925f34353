#!/usr/bin/env bash
# A short fault run with homes: their outages and moves, beside access changes, batches and directory swaps. It needs root.
set -euo pipefail

target/release/meshdrive-testbed faults --profile fibre --servers 15 --homes 3 --rate 5 --duration 20s --max-fault-duration 2s \
  --workloads access,imports,swaps --only home-outage,move-home,kill
