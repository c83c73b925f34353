#!/bin/bash
# Runs the tests of the FUSE mount, with real programs on it, and those of `sync` that need root.
set -euo pipefail

packages=(acl attr exfat-fuse exfatprogs fuse3 gdal-bin git perl python3-gdal rsync sqlite3 vim)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
# The tests mostly wait, for leases to expire and for calls to time out.
cargo test --workspace --test cli -- --ignored --test-threads 4
