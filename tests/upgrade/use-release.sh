# shellcheck shell=bash
# Uses a release through each interface, and crashes it.

# Prints the process IDs that `cluster up` listed for the sites that match $1.
list_server_pids() {
    awk -v sites="^($1)$" 'NF == 4 && $2 ~ sites { print $4 }' /mnt/cluster.log
}

peers=(ana:perth-1 ben:kiruna-1 carla:calama-1 ana:perth-2 ben:kiruna-2 carla:calama-2)
volumes=()
if meshdrive help volume > /dev/null 2>&1; then peers+=(carla:calama-3 carla:calama-4) volumes=(camp archive); fi
{
    printf 'name = "local"\nchunk_size = 4096\nshard_count = 8\n'
    port=7401
    for peer in "${peers[@]}"; do
        name=${peer#*:} address=127.0.0.1:$((port++))
        printf '[[peer]]\nkind = "server"\nmember = "%s"\nname = "%s"\nsite = "%s"\nlisten = "%s"\napi = "%s"\n' \
            "${peer%:*}" "$name" "${name%-*}" "$address" "$address"
    done
} > /mnt/fleet.toml
meshdrive cluster init /mnt/fleet.toml --output "$CLUSTER_DIRECTORY"
start_servers
if ((${#volumes[@]} > 0)); then
    # The volumes have versions from before and after a cold start. All later saves are in its epoch.
    meshdrive volume create camp --home calama
    meshdrive volume create archive
    for volume in "${volumes[@]}"; do seq 1000 | meshdrive put - "$volume/scan"; done
    list_server_pids 'perth|kiruna|calama' | xargs kill -KILL
    jobs -pr | xargs kill -KILL
    wait
    start_servers
    for volume in "${volumes[@]}"; do wait_until meshdrive mkdir "$volume/job" && seq 2000 | meshdrive append "$volume/scan"; done
fi
for name in laptop:7410 removed-laptop:7411; do
    meshdrive join "$(meshdrive --json invite "${name%:*}-user" | jq -r .ticket)" \
        --data-dir "${name%:*}" --name "${name%:*}" --site perth --listen "127.0.0.1:${name#*:}"
done
start_laptop

# Every kind of write, under two keys.
seq 5000 | meshdrive put - plans/site.dwg
api -X PATCH -H "If-Match: $(api localhost/v1/info/plans/site.dwg | jq -r .etag)" -d patch 'localhost/v1/files/plans/site.dwg?offset=4094'
for line in 1 2 3; do seq $((line * 700)) | meshdrive append plans/log.csv; done
meshdrive member remove removed-laptop-user
echo 'after the removal' | meshdrive append plans/log.csv
seq 100 | meshdrive put - save.tmp
meshdrive mv --force save.tmp plans/site.dwg
meshdrive restore plans/site.dwg 2
mkdir -p tree/empty tree/old
touch tree/old/empty-file
echo 'echo hello' | tee tree/old/Straße.sh roads.shp > roads.dbf
chmod 755 tree/old/Straße.sh
ln -s old/Straße.sh tree/link
meshdrive put -r tree tree
meshdrive mv tree/old tree/moved
meshdrive put --atomic roads.shp roads.dbf maps/
meshdrive rm maps/roads.dbf
api -H 'Idempotency-Key: first-key' -d once localhost/v1/files/retried

# Each interface reads two files, and a colleague then replaces one of them.
start_mount 10s
for name in {cli,webdav,mount,unsaved}-{current,stale}; do save_as_colleague "$name" first; done
for state in current stale; do
    meshdrive get "cli-$state"
    [[ $(call_webdav "webdav-$state") == 200 ]]
    cp "drive/mount-$state" .
done
sqlite3 drive/survey.db 'PRAGMA journal_mode=WAL; CREATE TABLE samples(value)'
sqlite3 drive/survey.db '.dbconfig no_ckpt_on_close on' "INSERT INTO samples VALUES ('only in the log')"
fusermount3 -u drive

# Edits fail while the other servers are stopped.
start_mount 500ms
cat drive/unsaved-{current,stale}
mapfile -t other_servers < <(list_server_pids 'kiruna|calama')
(
    kill -STOP "${other_servers[@]}"
    for descriptor in 3 4; do expect_exit_code 1 sh -c "exec dd conv=fsync >&$descriptor" <<< edit; done
) 3> drive/unsaved-current 4> drive/unsaved-stale
fusermount3 -u drive
kill -CONT "${other_servers[@]}"
for name in {cli,webdav,mount,unsaved}-stale; do wait_until save_as_colleague "$name" colleague; done

# A synchronized directory has edits that no pass has seen. An archive cannot keep its identity, and 0.1.0 has no `sync`.
if [[ -e /mnt/bin/old-meshdrive ]] && meshdrive help sync > /dev/null 2>&1; then
    for name in current stale untouched deleted; do save_as_colleague "synchronized/$name" first; done
    wait_until meshdrive --data-dir laptop cat synchronized/deleted
    meshdrive --data-dir laptop sync synchronized synchronized --once
    for name in stale untouched; do save_as_colleague "synchronized/$name" colleague; done
    echo edit | tee synchronized/{current,stale,new}
    rm synchronized/deleted
fi

meshdrive --data-dir laptop pin plans
printf '%s\n' plans/{site.dwg,log.csv} save.tmp tree/{link,moved/{Straße.sh,empty-file}} maps/roads.{shp,dbf} \
    retried survey.db {cli,webdav,mount,unsaved}-{current,stale} "${volumes[@]/%//scan}" > paths
# Only release 0.1.0 saves the log as a file.
if meshdrive log survey.db-wal > /dev/null 2>&1; then echo survey.db-wal >> paths; fi
describe_versions --peer perth-1 > versions
meshdrive get -r plans expected-plans
api -X POST 'localhost/v1/leases/leased?ttl_ms=1000'

list_server_pids 'perth|kiruna|calama' | xargs kill -KILL
jobs -pr | xargs kill -KILL
wait
