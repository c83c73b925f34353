#!/bin/bash
# Runs the Windows program of the zip file under Wine: the platform tests, a laptop's setup and the fault test of `sync`.
set -euo pipefail

packages=(curl gcc-mingw-w64-x86-64-win32 gdal-bin iproute2 jq nasm sqlite3 unzip vim wine wine64 wine64-preloader zip)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

archive=$(packaging/build-zip.sh "$work_directory" quick)
unzip -q "$archive" meshdrive.exe -d "$work_directory"
tests/laptop/with-wine.sh packaging/windows/cargo.sh test --quiet --profile quick --locked --package meshdrive-platform --tests

run_in_new_network() {
    unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
}
cargo build --workspace --bins --examples
run_in_new_network tests/laptop/test.sh target/debug/meshdrive target/debug/meshdrive
run_in_new_network tests/laptop/with-wine.sh tests/laptop/test.sh target/debug/meshdrive "$work_directory/meshdrive.exe"
tests/laptop/with-wine.sh target/debug/examples/sync-faults --duration 30s --windows-binary "$work_directory/meshdrive.exe"
