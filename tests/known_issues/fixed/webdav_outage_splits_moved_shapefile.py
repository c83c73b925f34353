"""A WebDAV client moves a shapefile one part at a time, so an outage leaves the parts in two directories.

Trigger: Ana's peer is killed after her client's first `MOVE`.
Expected: one directory has all parts. With --control the peer keeps running.
"""

from cli_harness import IS_CONTROL, run_case

NAMES = ["sites.dbf", "sites.shp", "sites.shx"]


def check_case(drive):
    ana = drive.ana
    for name in NAMES:
        ana.save_file(f"job/{name}", name)
    ana.send_webdav_request("MKCOL", "archive")
    for name in NAMES if IS_CONTROL else NAMES[:1]:
        headers = {"Destination": f"{ana.webdav_url}archive/{name}"}
        status = ana.send_webdav_request("MOVE", f"job/{name}", None, headers).status
        if status != 201:
            raise RuntimeError(f"the MOVE of {name} got {status}")
    drive.peers[ana.peer_name].kill()
    listings = [sorted(drive.ben.list_names(directory)) for directory in ("job", "archive")]
    return NAMES in listings, f"the directories have {listings}"


run_case(check_case)
