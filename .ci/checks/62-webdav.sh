#!/usr/bin/env bash
# WebDAV against two independent clients: the litmus conformance suite and rclone.
set -euo pipefail

apt-get install -y -qq --no-install-recommends litmus rclone
cargo test --workspace --test webdav -- --ignored
