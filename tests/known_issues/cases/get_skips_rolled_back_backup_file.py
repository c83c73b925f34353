"""The nightly `get -r` exits with 0 and leaves an old file, after the backup directory was rolled back with `cp -r`.

With --inplace the rollback uses `rsync -a --inplace`. With --control it uses `cp -a`.
"""

import subprocess
import sys
import time

from operator_harness import IS_CONTROL, SITES, require_true, run_case


def check_case(drive):
    drive.start_fleet(SITES * 2, (), drive_settings="shard_count = 16")
    server = drive.servers[0]

    def run_backup():
        return server.run_cli("get", "-r", "--consistency", "latest", "/", "backup")

    etag = server.save_file("job/plan", b"monday").parse_json()["etag"]
    require_true(run_backup().returncode == 0, "the first backup has failed")
    subprocess.run("cp -a backup snapshot", shell=True, check=True, cwd=drive.root)
    time.sleep(2.2)
    require_true(server.save_file("job/plan", b"tuesday!", {"If-Match": etag}).is_success, "the save has failed")
    require_true(run_backup().returncode == 0, "the second backup has failed")
    time.sleep(2.2)
    rollback = f"rm -r backup && cp {'-a' if IS_CONTROL else '-r'} snapshot backup"
    if "--inplace" in sys.argv:
        rollback = "rsync -a --inplace snapshot/ backup/"
    subprocess.run(rollback, shell=True, check=True, cwd=drive.root)
    result, content = run_backup(), (drive.root / "backup/job/plan").read_bytes()
    finding = f"get exits with {result.returncode}, prints {result.stdout + result.stderr!r}, and leaves {content}"
    return result.returncode != 0 or content == b"tuesday!", finding


run_case(check_case)
