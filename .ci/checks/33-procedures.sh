#!/usr/bin/env bash
# An operator adds a site and removes lost and stolen servers, during slow uploads and saves by the command line.
set -euo pipefail

target/release/meshdrive-testbed faults --rate 5 --duration 25s --cache-quota 1MB \
  --procedures add-site,lost-servers,stolen-server --workloads command-line,slow-uploads
