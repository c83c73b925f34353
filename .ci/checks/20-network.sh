#!/usr/bin/env bash
# Tests of the WAN emulator, and of the transport behind emulated NAT and partitions. They need root.
set -euo pipefail

# The tests mostly wait for timeouts, so they all run at once.
cargo test --workspace --test emulator --test network -- --ignored --test-threads 8
