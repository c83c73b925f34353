#!/bin/bash
# Upgrades a drive and a home directory that each earlier release wrote, and runs the examples in those releases' docs.
set -euo pipefail

packages=(curl fuse3 iproute2 jq rclone sqlite3 strace xz-utils)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
shellcheck tests/upgrade/*.sh
printf '%s\n' tests/fixtures/release-0.{1,2,3}.0.tar.xz | xargs --max-args 1 --max-procs 3 bash tests/upgrade/test-fixture.sh target/release/meshdrive
