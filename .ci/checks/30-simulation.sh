#!/bin/bash
# Runs fixed seeds of the simulator with overflow checks, and checks that each mutation still applies to the source.
set -euo pipefail

cargo build --quiet --profile simulation --package meshdrive-sim
simulator=target/simulation/meshdrive-sim
$simulator mutate --check
$simulator run --count 20000 --max-failures 20
$simulator run --first-seed 1000000000 --count 10000 --only-homes --max-failures 20
