#!/usr/bin/env bash
# The licences and sources of all dependencies.
set -euo pipefail

cargo install --quiet --locked --debug --root target/tools cargo-deny@0.22.3
target/tools/bin/cargo-deny --locked check licenses bans sources
