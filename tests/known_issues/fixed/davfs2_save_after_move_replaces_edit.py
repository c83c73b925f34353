"""After a colleague's edit and move, a stale save through davfs2 replaces that edit without a conflict copy.

It sends the requests of davfs2 1.6.1: a GET when the file is opened for writing, and a PUT with that etag.
Expected: Ben's line is in the file or a conflict copy. With --control nothing is moved.
"""

from cli_harness import IS_CONTROL, Drive, run_case, wait_until
from client_support import create_volume, list_file_paths

HEADERS = {"User-Agent": "davfs2/1.6.1 neon/0.32.5"}
TEXT = "".join(f"station {index} height {index * 7}\n" for index in range(20))
MOVES = {
    "volume": ("volume", "camp/volume", "camp/volume/f"),
    "directory": ("directory", "moved", "moved/f"),
    "file": ("file/f", "file/g", "file/g"),
}


def check_stale_saves(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    create_volume(drive, "camp")
    statuses = {}
    for name, (source, destination, path) in MOVES.items():
        ben.save_file(f"{name}/f", TEXT)
        assert ana.send_webdav_request("GET", f"{name}/f", None, HEADERS).status == 200
        ben.save_file(f"{name}/f", TEXT.replace("height 35", f"by ben in {name}"))
        if IS_CONTROL:
            path = f"{name}/f"
        else:
            ben.run_cli("mv", source, destination, check=True)
        wait_until(lambda path=path: ana.run_cli("cat", path).returncode == 0, f"Ana has {path}", 60)
        etag = ana.send_webdav_request("GET", path, None, HEADERS).getheader("etag")
        statuses[name] = ana.send_webdav_request("PUT", path, TEXT + "by ana\n", HEADERS | {"If-Match": etag}).status
    content = "".join(ben.read_file(path) or "" for path in list_file_paths(ben))
    lost_names = [name for name in MOVES if f"by ben in {name}" not in content]
    return (not lost_names, f"PUT statuses {statuses}; no file has Ben's edit of {lost_names}")


run_case(check_stale_saves)
