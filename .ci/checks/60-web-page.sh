#!/bin/bash
# Lints and type-checks the web page, then drives it in headless Chromium and Firefox, and behind a geostationary link.
set -euo pipefail

apt-get install -y -qq --no-install-recommends chromium firefox-esr iproute2 nftables
export MESHDRIVE_BINARY=$PWD/target/release/meshdrive

cd frontends/http/web
npm ci --no-audit --no-fund
npm run check
for browser in chromium firefox-esr; do
  BROWSER_BINARY=$(command -v "$browser") npm test
done
BROWSER_BINARY=$(command -v chromium) "$MESHDRIVE_BINARY-testbed" scenario --binary "$MESHDRIVE_BINARY" \
  --profile field --sites 4 --servers 8 --laptops 4 run node tests/slow-link.js
