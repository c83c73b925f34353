#!/bin/bash
# Usage: write-keyed-fixture.sh BINARY FIXTURE
# Archives the servers of a drive on which a release has saved keyed writes below a directory that it then replaced.
# Its keys protect nothing but this test data.
# shellcheck source=tests/upgrade/common.sh
source "$(dirname "$0")/common.sh"
[[ ! -e $FIXTURE ]]

{
    printf 'name = "local"\nchunk_size = 4096\nshard_count = 8\n'
    port=7401
    for name in {perth,kiruna,calama}-{1,2}; do
        printf '[[peer]]\nkind = "server"\nmember = "ana"\nname = "%s"\nsite = "%s"\nlisten = "127.0.0.1:%s"\n' "$name" "${name%-*}" $((port++))
    done
} > /mnt/fleet.toml
meshdrive cluster init /mnt/fleet.toml --output "$CLUSTER_DIRECTORY"
start_servers
for index in {0..9}; do
    curl --silent --show-error --fail-with-body --unix-socket "$CLUSTER_DIRECTORY/perth-1/api.sock" -H "Idempotency-Key: key-$index" -d line localhost/v1/files/staging/log
    meshdrive mv staging "job-$index"
done
jobs -p | xargs kill
wait
tar --create --xz --file "$FIXTURE" --exclude '*.log' --exclude api.sock --directory "$CLUSTER_DIRECTORY" .
