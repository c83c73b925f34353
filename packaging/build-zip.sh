#!/bin/bash
# Builds the zip file for Windows and prints its path.
# Usage: packaging/build-zip.sh [OUTPUT_DIRECTORY [CARGO_PROFILE]]   (defaults: dist, release)
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository/dist}")
profile=${2:-release}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cd "$repository"
packaging/windows/cargo.sh build --profile "$profile" --locked --bin meshdrive
x86_64-w64-mingw32-strip -o "$work_directory/meshdrive.exe" "target/windows/x86_64-pc-windows-gnu/$profile/meshdrive.exe"
cp -r ./*.md LICENSE docs journal "$work_directory"

package_id=$(cargo pkgid)
archive=$output_directory/meshdrive-${package_id##*[#@]}-windows-x86_64.zip
mkdir -p "$output_directory"
cd "$work_directory"
zip --quiet --filesync --recurse-paths "$archive" .
echo "$archive"
