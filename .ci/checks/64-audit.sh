#!/bin/bash
# Runs the fault test with a mount on every peer, on the emulated fibre network.
set -euo pipefail

if ! dpkg --status fuse3 > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends fuse3
fi
cargo build --workspace --examples
target/debug/examples/mount-faults run --binary target/release/meshdrive --profile fibre --rate 10 --duration 30s --max-fault-duration 5s
