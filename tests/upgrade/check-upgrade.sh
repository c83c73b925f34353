# shellcheck shell=bash
# Upgrades what use-release.sh has left, and then runs the examples in the docs of earlier releases.

# Fails unless the newest content of the file $1 is the line $2.
expect_content() {
    [[ $(meshdrive cat --consistency latest "$1") == "$2" ]]
}

find_unsaved_id() {
    meshdrive --json unsaved | jq --raw-output --arg path "$1" 'select(.path == $path) | .id'
}

# Starts the peer in the directory $1, and kills it at a thread's sync number $2, or else after 2 s.
kill_at_sync() {
    local syscalls=fsync,fdatasync
    expect_exit_code 137 strace --follow-forks --output /dev/null -e "trace=$syscalls" -e "inject=$syscalls:signal=KILL:when=$2" \
        timeout --signal KILL 2 meshdrive serve --data-dir "$1" >> /mnt/killed.log 2>&1
}

# Kills the starts of the peer in the directory $1 at ever later syncs, from number $2 on.
interrupt_upgrade() {
    for sync_number in $(seq "$2" $(($2 + 4))); do kill_at_sync "$1" "$sync_number"; done
}

has_problem() {
    api localhost/v1/status | jq --exit-status --arg code "$1" '.problems | any(.code == $code)'
}

echo '# The first starts of the servers are killed'
first_sync_number=0
for directory in "$CLUSTER_DIRECTORY"/*/; do interrupt_upgrade "$directory" $((++first_sync_number)); done

if [[ -e /mnt/bin/old-meshdrive ]]; then
    echo '# A laptop of the old release is told to upgrade, and works as if offline'
    start_servers
    old-meshdrive serve --data-dir laptop > /mnt/old-laptop.log 2>&1 &
    wait_until has_problem peers_outdated
    # The status of 0.1.0, which also has no `sync`, never shows why a connection was closed.
    if [[ -d synchronized ]]; then wait_until sh -c 'old-meshdrive --data-dir laptop status | grep "upgrade meshdrive here"'; fi
    old-meshdrive --data-dir laptop get -r --consistency offline plans old-plans
    diff -r expected-plans old-plans
    if old-meshdrive --data-dir laptop --timeout 2s put paths from-old-laptop; then false; fi
    if [[ -d synchronized ]] && timeout 20 old-meshdrive --data-dir laptop --timeout 2s sync synchronized synchronized --once; then false; fi
    jobs -pr | xargs kill
    wait
fi

echo '# Offline, the pin and the unsaved edits are readable'
interrupt_upgrade laptop 1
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

mapfile -t volumes < <(sed -n 's|/scan$||p' paths)
for volume in "${volumes[@]}"; do
    echo "# The usage of the volume $volume counts its old file"
    has_usage() {
        [[ $(meshdrive --json volume list | jq --arg name "$volume" 'select(.name == $name) | .used_bytes') == "$1" ]]
    }
    wait_until has_usage 16384
    seq 1000 | meshdrive append "$volume/scan"
    wait_until has_usage 20480
done

echo '# Base versions are kept'
echo edit | tee -a {cli,mount}-{current,stale} > edit
meshdrive put cli-current
expect_exit_code 3 meshdrive put cli-stale
[[ $(call_webdav webdav-current -T edit) == 204 && $(call_webdav webdav-stale -T edit) == 412 ]]
# The upgrade from 0.1.0 revives the expired leases of its mount for one lifetime.
for state in current stale; do wait_until meshdrive lock "unsaved-$state" -- true; done
meshdrive unsaved retry "$(find_unsaved_id unsaved-current)"
expect_exit_code 3 meshdrive unsaved retry "$(find_unsaved_id unsaved-stale)"
start_mount 10s
cp mount-current drive/
expect_exit_code 1 cp mount-stale drive/
for name in {cli,webdav,mount,unsaved}-stale; do expect_content "$name" colleague; done
for name in {cli,mount}-current; do expect_content "$name" $'first\nedit'; done
for name in {webdav,unsaved}-current; do expect_content "$name" edit; done
[[ $(sqlite3 drive/survey.db 'SELECT value FROM samples') == 'only in the log' ]]

if [[ -d synchronized ]]; then
    echo '# A synchronized directory keeps its bases and its offline edits'
    expect_exit_code 3 meshdrive --data-dir laptop sync synchronized synchronized --once
    for name in current new; do expect_content "synchronized/$name" edit; done
    for name in stale untouched; do expect_content "synchronized/$name" colleague; done
    [[ $(cat synchronized/{stale,untouched}) == $'colleague\ncolleague' && $(cat synchronized/stale?*) == edit ]]
    meshdrive get -r --consistency latest synchronized fetched-synchronized
    [[ $(find fetched-synchronized -type f | wc -l) == 5 && ! -e fetched-synchronized/deleted ]]
fi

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
# This frees the default port.
kill $! && wait $!

# shellcheck source=tests/upgrade/examples.sh
source "$SCRIPT_DIRECTORY/examples.sh"
