#!/bin/bash
# Usage: test-release.sh OLD_BINARY BINARY
# Tests the upgrade in place, so it also covers a synchronized directory, and an old laptop beside upgraded servers.
binary=$(realpath "$2")
# shellcheck source=tests/upgrade/common.sh
source "$(dirname "$0")/common.sh"
cp /mnt/bin/meshdrive /mnt/bin/old-meshdrive
# shellcheck source=tests/upgrade/use-release.sh
source "$SCRIPT_DIRECTORY/use-release.sh"
cp --remove-destination "$binary" /mnt/bin/meshdrive
# shellcheck source=tests/upgrade/check-upgrade.sh
source "$SCRIPT_DIRECTORY/check-upgrade.sh"
