#!/bin/bash
# Runs SQLite, GDAL and editors on mounts at three sites, while mounts are paused and killed and peers fail.
set -euo pipefail

packages=(fuse3 gdal-bin rsync sqlite3 vim)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
cargo build --workspace --examples
target/debug/examples/mount-faults applications --binary target/release/meshdrive --profile fibre --laptops 4 --rate 3 --duration 30s --max-fault-duration 3s \
  --only kill,pause,wipe,old-disk,isolate-site,one-way-partition,restart-all
