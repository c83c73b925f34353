#!/usr/bin/env bash
# Short fault runs: servers retire or are wiped during slow uploads, and stored bits are flipped on shared hosts.
set -euo pipefail

faults=(target/release/meshdrive-testbed faults --cache-quota 1MB)
"${faults[@]}" --rate 2 --duration 25s --only retire-servers --workloads slow-uploads --seed 2
"${faults[@]}" --rate 2 --duration 25s --max-fault-duration 3s --only wipe --workloads slow-uploads
"${faults[@]}" --rate 10 --duration 25s --max-fault-duration 3s --only bit-flip,wipe,drain,replace-server \
  --servers 8 --shared-hosts 2 --workloads pins --retention 5s
