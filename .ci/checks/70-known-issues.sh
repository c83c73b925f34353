#!/bin/bash
# Runs the scripts that show the README's known issues, which are expected to fail, and those of fixed bugs.
set -euo pipefail

apt-get install -y -qq --no-install-recommends conntrack curl faketime fuse3 gdal-bin git hostname iproute2 nftables procps python3-gdal rclone sqlite3 vim
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
python3 -m venv "$work_directory/tools"
"$work_directory/tools/bin/pip" install --quiet --disable-pip-version-check pytest==8.4.2 pytest-xdist==3.8.0 ruff==0.14.0 \
  mypy==1.18.2 types-psutil
"$work_directory/tools/bin/ruff" check --no-cache tests/known_issues benchmarks
"$work_directory/tools/bin/mypy" --strict --cache-dir "$work_directory/mypy" benchmarks/fleet
MESHDRIVE_BIN=$PWD/target/release/meshdrive "$work_directory/tools/bin/pytest" -p no:cacheprovider --numprocesses 8 -rfxX tests/known_issues
