#!/bin/bash
# Upgrades a drive and a home directory that release 0.1.0 wrote, and runs the examples in that release's docs.
set -euo pipefail

packages=(curl fuse3 iproute2 jq sqlite3 xz-utils)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
shellcheck tests/upgrade/*.sh
bash tests/upgrade/test-fixture.sh target/release/meshdrive tests/fixtures/release-0.1.0.tar.xz
