#!/bin/bash
# Fills a small file system under both stores. The mount needs root, and ends with its namespace.
set -euo pipefail

MESHDRIVE_SMALL_FILE_SYSTEM=$(mktemp -d)
export MESHDRIVE_SMALL_FILE_SYSTEM
trap 'rmdir "$MESHDRIVE_SMALL_FILE_SYSTEM"' EXIT
unshare --mount bash -euo pipefail <<'SCRIPT'
mount -t tmpfs -o size=4m tmpfs "$MESHDRIVE_SMALL_FILE_SYSTEM"
cargo test --quiet --workspace --test full_disk -- --ignored
SCRIPT
