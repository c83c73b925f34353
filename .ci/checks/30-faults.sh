#!/usr/bin/env bash
# Short fault runs on both emulated networks, a short benchmark, and the full-disk test. They need root.
set -euo pipefail

for profile in fibre field; do
  target/release/meshdrive-testbed faults --profile "$profile" --rate 25 --duration 20s --max-fault-duration 3s
done
target/release/meshdrive-testbed faults --profile field --rate 25 --duration 20s --max-fault-duration 3s --destroy-relays
target/release/meshdrive-testbed bench --duration 3s --warmup 0s --files 50 --max-size 2MiB --fault pause
cargo test --workspace --test cluster --test membership -- --ignored
