#!/bin/bash
# Usage: test-fixture.sh BINARY FIXTURE
# Tests the upgrade of the home directory that write-fixture.sh archived.
# shellcheck source=tests/upgrade/common.sh
source "$(dirname "$0")/common.sh"
tar --extract --file "$FIXTURE"
# shellcheck source=tests/upgrade/check-upgrade.sh
source "$SCRIPT_DIRECTORY/check-upgrade.sh"
