#!/bin/bash
# Runs smbprotocol, smbclient and smbtorture against gateways at two sites. Every Samba process listens on loopback.
set -euo pipefail

packages=(fuse3 iproute2 libnss-wrapper samba samba-testsuite samba-vfs-modules smbclient)
if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    # The packages would start the system's servers.
    if [ -d /run/systemd/system ]; then systemctl mask --runtime smbd nmbd winbind samba-ad-dc; fi
    apt-get update -qq && apt-get install -y -qq --no-install-recommends "${packages[@]}"
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
python3 -m venv "$work_directory/tools"
export PATH=$work_directory/tools/bin:$PATH PYTHONDONTWRITEBYTECODE=1
pip install --quiet --disable-pip-version-check pytest==8.4.2 pytest-xdist==3.8.0 ruff==0.14.0 smbprotocol==1.18.0
ruff check --no-cache tests/gateway
# Each file gets its own drive. The end of the namespaces ends every process and mount. Their copy of another test's mount
# would keep that running.
MESHDRIVE_BIN=$PWD/target/release/meshdrive unshare --net --mount --pid --fork --kill-child --mount-proc sh -c '
    umount --all --lazy --no-canonicalize --types fuse,fuse.meshdrive
    ip link set lo up && timeout 600 pytest -p no:cacheprovider --numprocesses 3 --dist loadfile tests/gateway'
