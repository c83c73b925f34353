"""After a colleague moves a directory into a volume, a stale save replaces their edit without a conflict copy.

Trigger: Ana reads one file on the mount and one by WebDAV. Ben edits both, and moves their directory into a volume.
Ana saves her edits of the older copies at the new paths.
Expected: Ben's lines are in the files or in conflict copies. With --control the destination is in no volume.
"""

from cli_harness import IS_CONTROL, Drive, run_case, wait_until
from client_support import create_volume, list_file_paths

NAMES = ("mounted.txt", "webdav.txt")
ORIGINAL_TEXT = "".join(f"station {index} height {index * 7}\n" for index in range(20))


def check_stale_saves(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    create_volume(drive, "camp")
    mount_point, destination = ana.start_mount(), "office/moved" if IS_CONTROL else "camp/job"

    def wait_for_files(directory: str) -> None:
        paths = [mount_point / directory / name for name in NAMES]
        wait_until(lambda: all(path.exists() for path in paths), f"the mount has the files of {directory}", 60)

    for name in NAMES:
        ben.save_file(f"office/job/{name}", ORIGINAL_TEXT)
    wait_for_files("office/job")
    ana.run_program("cp", mount_point / "office/job/mounted.txt", "edit.txt", check=True)
    assert ana.send_webdav_request("GET", "office/job/webdav.txt").status == 200

    for name in NAMES:
        content = ORIGINAL_TEXT.replace("height 35", f"height 9999 by ben in {name}")
        ben.run_cli("put", "--base", "1", "-", f"office/job/{name}", input=content, check=True)
    ben.run_cli("mv", "office/job", destination, check=True)
    wait_for_files(destination)

    stale_content = ORIGINAL_TEXT + "station 20 by ana\n"
    (ana.home / "edit.txt").write_text(stale_content)
    exit_code = ana.run_program("cp", "edit.txt", mount_point / destination / "mounted.txt").returncode
    status = ana.send_webdav_request("PUT", f"{destination}/webdav.txt", stale_content).status

    all_content = "".join(ben.read_file(path) or "" for path in list_file_paths(ben))
    lost_names = [name for name in NAMES if f"by ben in {name}" not in all_content]
    return not lost_names, f"cp exit code {exit_code}, PUT status {status}; no file has Ben's edit of {lost_names}"


run_case(check_stale_saves, timeout_seconds=280)
