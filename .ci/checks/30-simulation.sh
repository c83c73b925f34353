#!/bin/bash
# Runs fixed seeds of the simulator, and checks that each mutation still applies to the source.
set -euo pipefail

# These show the README's known issues, and are expected to fail. journal/open-simulator-seeds.md describes each.
readonly EXPECTED_FAILURES='751 9647 16032'

output=$(target/release/meshdrive-sim run --count 20000 --max-failures 20 2>&1) || true
echo "$output"
grep --quiet '^20000 schedules' <<< "$output"
failed_seeds=$(sed -n 's/^FAILED seed \([0-9]*\):.*/\1/p' <<< "$output" | sort -n | xargs)
if [[ $failed_seeds != "$EXPECTED_FAILURES" ]]; then
  echo "The seeds '$failed_seeds' failed, expected '$EXPECTED_FAILURES'"
  exit 1
fi
target/release/meshdrive-sim mutate --check
