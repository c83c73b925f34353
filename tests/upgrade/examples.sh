# shellcheck shell=bash
# The examples in the docs of 0.2.0 that those of 0.1.0 lack. check-upgrade.sh runs them on the upgraded drive.

echo '# The history commands of cli.md and everyday-use.md'
for content in first second; do save_as_colleague jobs/north/plan.dwg "$content"; done
save_as_colleague jobs/deleted first
meshdrive rm jobs/deleted
sleep 1
earlier_time=$(date +%T)
save_as_colleague jobs/north/plan.dwg third
[[ $(meshdrive log -r --member ben --since today) == *jobs/north/plan.dwg* ]]
[[ $(meshdrive ls --deleted jobs) == *deleted* ]]
meshdrive get -r --at "$earlier_time" jobs/north north-before
[[ $(< north-before/plan.dwg) == second ]]
meshdrive restore -r jobs/north --at "$earlier_time" --dry-run
expect_content jobs/north/plan.dwg third
meshdrive restore -r jobs/north --at "$earlier_time"
expect_content jobs/north/plan.dwg second
meshdrive restore jobs/north/plan.dwg 1
expect_content jobs/north/plan.dwg first

echo '# The examples of sync.md and installing.md'
meshdrive sync ~/north jobs/north --once
[[ $(< north/plan.dwg) == first ]]
meshdrive completions bash | bash -n
save_as_colleague jobs/south/scans/scan.las scan
save_as_colleague jobs/south/notes.txt notes
mkdir /mnt/user
ticket=$(meshdrive --json invite dana | jq -r .ticket)
HOME=/mnt/user meshdrive setup "$ticket" /mnt/user/north jobs/north --site perth
wait_until cmp north/plan.dwg /mnt/user/north/plan.dwg
printf '[[directory]]\nlocal = "/mnt/user/south"\npath = "jobs/south"\nexclude = ["scans"]\n' \
    >> /mnt/user/.local/share/meshdrive/background/settings.toml
HOME=/mnt/user meshdrive stop
HOME=/mnt/user meshdrive start
wait_until grep notes /mnt/user/south/notes.txt
wait_until env HOME=/mnt/user meshdrive status
HOME=/mnt/user meshdrive stop --disable
[[ ! -e /mnt/user/south/scans ]]

echo '# The examples of web.md and webdav.md'
meshdrive web > /mnt/web.log 2>&1 &
wait_until grep http:// /mnt/web.log
link=$(grep -o 'http://[^ ]*' /mnt/web.log)
[[ $(curl --silent --fail -H 'Accept: text/html' -H "Authorization: Bearer ${link#*token=}" "$link") == *'<html'* ]]
rclone config create drive webdav vendor=owncloud url=http://127.0.0.1:7401/dav/ user=me \
    pass="$(cat "$CLUSTER_DIRECTORY/perth-1/api-token")" --obscure > /dev/null
[[ $(rclone cat drive:jobs/north/plan.dwg) == first ]]

echo '# The backup and the recovery key of disasters.md'
meshdrive get -r --consistency latest / backup
meshdrive put -r backup /
meshdrive rm jobs/north/plan.dwg
meshdrive put -r --force backup/jobs jobs
expect_content jobs/north/plan.dwg first
meshdrive recovery-key create > key.txt
meshdrive --data-dir recovered recovery-key use --roster "$CLUSTER_DIRECTORY/perth-1/roster" < key.txt
meshdrive serve --data-dir recovered > /mnt/recovered.log 2>&1 &
wait_until meshdrive --data-dir recovered invite erin

echo '# The examples of configuration.md'
cat > furnival.toml << TOML
name = "furnival"

[[peer]]
name = "perth-1"
member = "ops"
site = "perth"
kind = "server"
listen = "0.0.0.0:7400"
advertise = "localhost:7400"

[[peer]]
name = "ana-laptop"
member = "ana"
site = "calama"
kind = "laptop"
listen = "0.0.0.0:7420"
upload_limit = "1MB/s"
public_key = "$(meshdrive keygen --data-dir own-keys)"

[[site]]
name = "calama"
link = "starlink"
inbound = false
TOML
meshdrive cluster init furnival.toml --output furnival
cp furnival/ana-laptop/{config.toml,roster} own-keys
cat >> own-keys/config.toml << TOML
[[schedule]]
days = "mon-fri"
hours = "08:00-18:00"
upload_limit = "250kB/s"

[[schedule]]
hours = "22:00-06:00"
upload_limit = "none"

[relays]
perth-1 = "127.0.0.1:7400"
TOML
meshdrive serve --data-dir own-keys > /mnt/own-keys.log 2>&1 &
wait_until curl --silent --fail --unix-socket own-keys/api.sock localhost/v1/status

echo '# The growth of a drive in operations.md, and its recovery in disasters.md'
declare -A server_pids
# Runs `init` or `join` with the arguments from $3 on for the server $1 at the port $2, and starts that server.
start_new_server() {
    meshdrive "${@:3}" --name "$1" --site "${1%-*}" --listen "127.0.0.1:$2" --advertise "127.0.0.1:$2" --data-dir "grown/$1"
    meshdrive serve --data-dir "grown/$1" > "/mnt/grown-$1.log" 2>&1 &
    server_pids[$1]=$!
    wait_until curl --silent --fail --unix-socket "grown/$1/api.sock" localhost/v1/status
}
run_as_admin() {
    meshdrive --data-dir grown/perth-1 "$@"
}
start_new_server perth-1 7431 init furnival --member ops
wait_until run_as_admin invite ops
ticket=$(run_as_admin --json invite ops --kind server --uses 5 | jq -r .ticket)
start_new_server kiruna-1 7432 join "$ticket"
start_new_server kiruna-2 7433 join "$ticket"
start_new_server perth-2 7434 join "$ticket"
start_new_server calama-1 7435 join "$ticket" --link starlink --no-inbound
wait_until run_as_admin put --force plan.dwg plans/
run_as_admin peer set calama-1 --advertise localhost:7435
run_as_admin site set calama --inbound
has_shards_on_all_servers() {
    run_as_admin --json peer list | jq --slurp --exit-status 'map(.shard_count) | min == max'
}
wait_until has_shards_on_all_servers
kill -KILL "${server_pids[kiruna-1]}" "${server_pids[kiruna-2]}" "${server_pids[perth-2]}"
wait_until run_as_admin recover --lost perth-2 kiruna-1 kiruna-2
wait_until run_as_admin invite ops --kind server --uses 3
run_as_admin cat --consistency latest plans/plan.dwg | cmp - plan.dwg
