#!/bin/bash
# Usage: test-fixture.sh BINARY FIXTURE
# Starts BINARY on the home directory that write-fixture.sh archived, and then runs the examples in the docs of 0.1.0.
# shellcheck source=tests/upgrade/common.sh
source "$(dirname "$0")/common.sh"
tar --extract --file "$FIXTURE"

# Fails unless the newest content of the file $1 is the line $2.
expect_content() {
    [[ $(meshdrive cat --consistency latest "$1") == "$2" ]]
}

find_unsaved_id() {
    meshdrive --json unsaved | jq --raw-output --arg path "$1" 'select(.path == $path) | .id'
}

echo '# Offline, the pin and the unsaved edits are readable'
start_laptop
wait_until meshdrive --data-dir laptop pin
meshdrive --data-dir laptop get -r --consistency offline plans offline-plans
diff -r expected-plans offline-plans
for state in current stale; do
    [[ $(meshdrive unsaved export "$(find_unsaved_id "unsaved-$state")" -) == edit ]]
done

echo '# Every version is kept'
start_servers
wait_until meshdrive --data-dir laptop status
describe_versions --peer calama-2 | diff versions -
describe_versions --data-dir laptop | diff versions -
meshdrive get -r tree fetched-tree
[[ -x fetched-tree/moved/Straße.sh && -L fetched-tree/link && -d fetched-tree/empty ]]
[[ $(api -H 'Idempotency-Key: first-key' -d once localhost/v1/files/retried | jq .version) == 1 ]]
[[ $(meshdrive --json peer list) != *removed-laptop* ]]
echo 'after the lease' > leased
wait_until meshdrive put leased

echo '# Base versions are kept'
echo edit | tee -a {cli,mount}-{current,stale} > edit
meshdrive put cli-current
expect_exit_code 3 meshdrive put cli-stale
[[ $(call_webdav webdav-current -T edit) == 204 && $(call_webdav webdav-stale -T edit) == 412 ]]
meshdrive unsaved retry "$(find_unsaved_id unsaved-current)"
expect_exit_code 3 meshdrive unsaved retry "$(find_unsaved_id unsaved-stale)"
start_mount 10s
cp mount-current drive/
expect_exit_code 1 cp mount-stale drive/
for name in {cli,webdav,mount,unsaved}-stale; do expect_content "$name" colleague; done
for name in {cli,mount}-current; do expect_content "$name" $'first\nedit'; done
for name in {webdav,unsaved}-current; do expect_content "$name" edit; done
[[ $(sqlite3 drive/survey.db 'SELECT value FROM samples') == 'only in the log' ]]

echo '# The pin follows new versions of old content'
echo 'after the upgrade' | tee -a expected-plans/log.csv | meshdrive append plans/log.csv
sed -i 's/^2000$/changed/' expected-plans/site.dwg
meshdrive put --force expected-plans/site.dwg plans/
has_current_pin() {
    curl --silent --fail --unix-socket laptop/api.sock "localhost/v1/files/plans/$1?prefer_pinned=true" | cmp - "expected-plans/$1"
}
wait_until has_current_pin log.csv
wait_until has_current_pin site.dwg

echo '# The examples of the README and of cli.md'
mkdir docs
echo manual > docs/cli.md
meshdrive put -r docs manuals
wait_until meshdrive --peer kiruna-1 get manuals/cli.md
echo edit >> cli.md
meshdrive --peer kiruna-1 put cli.md manuals/
meshdrive log manuals/cli.md
echo plan > plan.dwg
meshdrive put plan.dwg plans/
meshdrive lock plans/plan.dwg -- sh -c 'meshdrive get plans/plan.dwg && echo edit >> plan.dwg && meshdrive put plan.dwg plans/'
expect_content plans/plan.dwg $'plan\nedit'

echo '# The examples of api.md and webdav.md'
api -T plan.dwg localhost/v1/files/api/plan.dwg
etag=$(api -D - -o copy.dwg localhost/v1/files/api/plan.dwg | sed -n 's/^etag: \(.*\)\r$/\1/Ip')
api -T copy.dwg -H "If-Match: $etag" localhost/v1/files/api/plan.dwg
etag=$(api -X PUT -d 0123456789 localhost/v1/files/log.csv | jq -r .etag)
printf '{"ranges": [[0, 2], [10, 11]], "size": 11}\nabc' | api --data-binary @- -H "If-Match: $etag" localhost/v1/edits/log.csv
expect_content log.csv ab23456789c
for name in roads.shp roads.dbf; do
    echo "{\"path\": \"new-maps/$name\", \"size\": $(wc -c < $name)}"
    cat $name
done | api -X POST -T - localhost/v1/file-sets
expect_content new-maps/roads.dbf 'echo hello'
[[ $(call_webdav plan.dwg -T plan.dwg) == 201 ]]

echo '# The examples of membership.md and operations.md'
meshdrive peer remove laptop
meshdrive join "$(meshdrive --json invite ana | jq -r .ticket)" --name ana-laptop --site perth --data-dir ana-laptop
meshdrive serve --data-dir ana-laptop > /mnt/ana-laptop.log 2>&1 &
wait_until meshdrive --data-dir ana-laptop status
meshdrive --data-dir ana-laptop cat --consistency latest plans/log.csv | cmp - expected-plans/log.csv
