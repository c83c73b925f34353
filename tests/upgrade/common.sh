# shellcheck shell=bash
# Shared by the scripts that write and test the fixture of a release. They need root.
set -euo pipefail

# Base versions are stored by absolute path, and the roster has fixed ports, so each run has its own namespaces.
# The end of its process namespace also ends the background processes of `setup`.
if [[ ! -v HAS_OWN_NAMESPACES ]]; then
    HAS_OWN_NAMESPACES=1 exec unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
ip link set lo up
mount -t tmpfs tmpfs /mnt
mkdir /mnt/bin /mnt/home
cp "$1" /mnt/bin/meshdrive
SCRIPT_DIRECTORY=$(realpath "$(dirname "$0")")
FIXTURE=$(realpath --canonicalize-missing "$2")
unset XDG_DATA_HOME "${!MESHDRIVE_@}"
export FIXTURE SCRIPT_DIRECTORY HOME=/mnt/home PATH=/mnt/bin:$PATH
cd
readonly CLUSTER_DIRECTORY=$HOME/.local/share/meshdrive/cluster
trap 'echo "Line $LINENO, called from line ${BASH_LINENO[0]}, failed: $BASH_COMMAND" >&2; tail -n 5 /mnt/*.log >&2' ERR
set -o errtrace

# Repeats the command in the arguments until it succeeds, for about 120 s.
wait_until() {
    local deadline=$((SECONDS + 120))
    until "$@" > /mnt/wait.log 2>&1; do
        ((SECONDS < deadline)) || return
        sleep 0.1
    done
}

# Runs the command from $2 on, which must exit with $1.
expect_exit_code() {
    local exit_code=0
    "${@:2}" || exit_code=$?
    [[ $exit_code == "$1" ]]
}

start_servers() {
    rm -f /mnt/cluster.log
    meshdrive cluster up > /mnt/cluster.log 2>&1 &
    wait_until grep Ctrl-C /mnt/cluster.log
}

start_laptop() {
    meshdrive serve --data-dir laptop >> /mnt/laptop.log 2>&1 &
}

# Mounts the drive with the timeout $1.
start_mount() {
    rm -f /mnt/mount.log
    meshdrive mount drive --timeout "$1" > /mnt/mount.log 2>&1 &
    wait_until grep 'is mounted' /mnt/mount.log
}

api() {
    curl --silent --show-error --fail-with-body --unix-socket "$CLUSTER_DIRECTORY/perth-1/api.sock" "$@"
}

# Calls the WebDAV path $1 with the further arguments, and prints the status.
call_webdav() {
    curl --silent --output /dev/null --write-out '%{http_code}' --user-agent editor/1.0 \
        --user "me:$(cat "$CLUSTER_DIRECTORY/perth-1/api-token")" "${@:2}" "http://127.0.0.1:7401/dav/$1"
}

# Saves the text $2 in the file $1 as another member, and waits until the default peer has it.
save_as_colleague() {
    local version
    version=$(echo "$2" | XDG_DATA_HOME=/mnt/colleague meshdrive -d "$CLUSTER_DIRECTORY/kiruna-1" --json put --force - "$1" | jq .version)
    api --head "localhost/v1/files/$1?min_version=$version" > /dev/null
}

# Prints each version of each file in the list `paths`, with the hash of its content. The arguments select the peer.
describe_versions() {
    local path version
    while read -r path; do
        meshdrive "$@" --json log --consistency latest "$path" |
            jq --compact-output '{path, file_id, version, etag, size, deleted, member, peer, key_version, mode, symlink, saved_ns}' |
            tee /mnt/history
        for version in $(jq 'select(.deleted | not) | .version' /mnt/history); do
            meshdrive "$@" cat --version "$version" "$path" | sha256sum
        done
    done < paths
}
