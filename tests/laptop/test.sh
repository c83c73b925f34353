#!/bin/bash
# Sets up a laptop against six Linux servers on loopback, and uses it. A laptop binary that ends in .exe runs under Wine.
# It uses the default ports, so it needs a network namespace of its own.
# Usage: [tests/laptop/with-wine.sh] tests/laptop/test.sh SERVER_BINARY LAPTOP_BINARY
set -Eeuo pipefail

server_binary=$(realpath "$1")
laptop_command=("$(realpath "$2")")
is_windows=false
if [[ $2 == *.exe ]]; then
    laptop_command=(wine "${laptop_command[@]}")
    is_windows=true
fi
work_directory=$(mktemp -d)
cd "$work_directory"
export XDG_DATA_HOME=$PWD/data XDG_CONFIG_HOME=$PWD/config

run_laptop() { timeout 120 "${laptop_command[@]}" --timeout 60s "$@"; }
run_server() { XDG_DATA_HOME=$PWD/server-data "$server_binary" --cluster-dir cluster --timeout 60s "$@"; }

clean_up() {
    if (($? != 0)); then
        find . ${WINEPREFIX:+"$WINEPREFIX"} -name 'meshdrive.log*' -exec tail -n 40 {} +
    fi
    run_laptop stop > /dev/null || true
    jobs -p | xargs -r kill || true
    wait
    rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'echo "failed in line $LINENO: $BASH_COMMAND" >&2' ERR

wait_until() {
    local deadline=$((SECONDS + 120))
    until "$@" > /dev/null 2>&1; do
        ((SECONDS < deadline)) || { echo "timeout: $*" >&2; return 1; }
        sleep 0.2
    done
}

expect_exit_code() {
    local code=0
    "${@:2}" || code=$?
    ((code == $1)) || { echo "exit code $code, expected $1: ${*:2}" >&2; return 1; }
}

has_saved() { run_server cat "$1" | cmp - "$2"; }
has_line() { "${@:2}" | grep -F "$1"; }
is_laptop_ready() { run_laptop status --json | jq --exit-status .ready; }
fetch_same_tree() { "$1" get -r "$2" "$3" && diff -r tree "$3"; }

XDG_DATA_HOME=$PWD/server-data "$server_binary" --cluster-dir cluster cluster up --json > cluster.json &
wait_until test -s cluster.json

echo "== setup"
long_path=$(printf 'd%.0s' {1..150})/$(printf 'e%.0s' {1..150})
mkdir -p "tree/$long_path" tree/AUX
for name in 'a:b.txt' 'a%3Ab.txt' '..\..\x' 'q?.txt' CON dot. AUX/nul.txt Malmö.txt plan.txt "$long_path/deep.txt"; do
    echo "$name" > "tree/$name"
done
head -c 6M /dev/urandom > tree/scan.las
run_server put -r tree survey
ticket=$(run_server invite ann)
run_laptop setup "$ticket" synchronized survey --site perth --name field-1 | cat
wait_until is_laptop_ready
# Wine derives the mode from the ACL, and gives the user's own group access.
if $is_windows; then data_directory=$(echo "$WINEPREFIX"/drive_c/users/*/AppData/Local/meshdrive/peer); else data_directory=data/meshdrive/peer; fi
stat --format %a "$data_directory" "$data_directory/api-token" | xargs | grep -E '^7[05]0 [67][045]0$'

echo "== forbidden names and long paths, in both directions"
wait_until has_line deep.txt run_laptop ls -r survey
run_laptop get -r survey copy --consistency latest
[[ $(find copy -type f | wc -l) == $(find tree -type f | wc -l) ]]
if $is_windows; then cmp 'copy/..%5C..%5Cx' 'tree/..\..\x'; fi
run_laptop put -r copy returned
wait_until fetch_same_tree run_server returned returned
wait_until diff -r --exclude '.meshdrive*' copy synchronized

echo "== synchronized edits and a stale save"
echo edited > synchronized/plan.txt
wait_until has_saved survey/plan.txt synchronized/plan.txt
echo stale > copy/plan.txt
expect_exit_code 3 run_laptop put copy/plan.txt survey/plan.txt
run_server mv survey/plan.txt survey/final.txt
wait_until grep edited synchronized/final.txt
wait_until test ! -e synchronized/plan.txt

echo "== lock"
if $is_windows; then shell=(cmd /c); else shell=(sh -c); fi
expect_exit_code 42 run_laptop lock locked.txt --ttl 60s -- "${shell[@]}" 'exit 42'

echo "== web page"
"${laptop_command[@]}" web --json > web.json &
wait_until grep '}' web.json
url=$(jq --raw-output .url web.json)
fetch_url() { curl --silent --show-error --fail --noproxy '*' --header "Authorization: Bearer ${url#*token=}" "${url%#*}$1"; }
has_line '<title>' fetch_url ''
fetch_url v1/files/survey/scan.las | cmp - tree/scan.las

echo "== an edit while stopped, then a login"
run_laptop stop
expect_exit_code 5 run_laptop status
echo offline > synchronized/notes.txt
if $is_windows; then
    get_login_command() { wine reg query 'HKCU\Software\Microsoft\Windows\CurrentVersion\Run' /v meshdrive | sed -n 's/.*REG_SZ *//p'; }
    get_login_command > login.bat
    wine cmd /c login.bat
else
    get_login_command() { grep -oP '^Exec=\K.*' config/autostart/meshdrive.desktop; }
    sh -c "$(get_login_command)"
fi
wait_until has_saved survey/notes.txt synchronized/notes.txt
run_laptop stop --disable
[[ -z $(get_login_command 2> /dev/null || true) ]]
echo passed
