#!/bin/bash
# Builds the Windows program and its tests without a warning, and lints the scripts that package and test it.
set -euo pipefail

packages=(gcc-mingw-w64-x86-64-win32 jq nasm)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

packaging/windows/cargo.sh build --profile quick --locked --bin meshdrive
# Cargo repeats the warnings of a finished build.
packaging/windows/cargo.sh build --quiet --profile quick --locked --bin meshdrive --message-format json |
    jq --slurp --exit-status 'all(.message.level != "warning")'
packaging/windows/cargo.sh test --quiet --profile quick --locked --package meshdrive-platform --tests --no-run

shellcheck packaging/build-zip.sh packaging/windows/*.sh tests/laptop/*.sh
python3 -m venv "$work_directory/linters"
"$work_directory/linters/bin/pip" install --quiet --disable-pip-version-check mypy==1.18.2 ruff==0.14.0
"$work_directory/linters/bin/ruff" check --no-cache tests/sync benchmarks/datasets.py
"$work_directory/linters/bin/mypy" --strict --cache-dir "$work_directory/mypy" tests/sync
"$work_directory/linters/bin/mypy" --strict --cache-dir "$work_directory/mypy" --follow-imports silent benchmarks/datasets.py
