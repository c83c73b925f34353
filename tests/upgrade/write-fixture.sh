#!/bin/bash
# Usage: write-fixture.sh BINARY FIXTURE
# Uses a release through each interface, crashes it, and archives the home directory. Never replace a released fixture.
# Its keys protect nothing but this test data.
# shellcheck source=tests/upgrade/common.sh
source "$(dirname "$0")/common.sh"
[[ ! -e $FIXTURE ]]
# shellcheck source=tests/upgrade/use-release.sh
source "$SCRIPT_DIRECTORY/use-release.sh"
tar --create --xz --file "$FIXTURE" --exclude '*.log' --exclude api.sock .
