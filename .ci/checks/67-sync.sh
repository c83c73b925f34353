#!/bin/bash
# Runs SQLite, GDAL and editors in three synchronized directories, during partitions, pauses and kills.
set -euo pipefail

packages=(gdal-bin sqlite3 vim)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
cargo build --workspace --bins --examples
target/debug/examples/sync-faults --duration 30s
