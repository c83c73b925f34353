#!/bin/bash
# Lints and type-checks the web page, then drives it in headless Chromium.
set -euo pipefail

command -v chromium > /dev/null || { apt-get update -qq && apt-get install -y -qq --no-install-recommends chromium; }
MESHDRIVE_BINARY=$PWD/target/release/meshdrive
CHROMIUM_BINARY=$(command -v chromium)
export MESHDRIVE_BINARY CHROMIUM_BINARY

cd crates/api/web
npm ci --no-audit --no-fund
npm run check
npm test
