#!/bin/bash
# Runs fixed seeds of the simulator, and checks that each mutation still applies to the source.
set -euo pipefail

target/release/meshdrive-sim run --count 20000 --max-failures 20
target/release/meshdrive-sim mutate --check
