#!/usr/bin/env bash
# Tests of the WAN emulator, and of the transport behind emulated NAT and partitions. They need root.
set -euo pipefail

command -v nft > /dev/null || { apt-get update -qq && apt-get install -y -qq nftables; }

# The tests mostly wait for timeouts, so they all run at once.
cargo test --workspace --test wan --test network -- --ignored --test-threads 8
cargo test --workspace --test membership nat:: -- --ignored
