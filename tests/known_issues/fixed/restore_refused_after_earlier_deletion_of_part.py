"""`restore` refuses each version of a shapefile, the newest included, if one of its parts was deleted at any earlier time.

Trigger: `roads.shx` is deleted. The `.shp` and `.dbf` are then saved together twice, and Ana restores the first of those saves.
Expected: both parts have that content again. With --control the shapefile never had a `.shx`.
"""

import json

from api_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]

    def save_parts(extensions, content):
        paths = [f"job/roads.{extension}" for extension in extensions]
        headers = [{"path": path, "size": len(content), "base_etag": ben.get_info(path).json.get("etag")} for path in paths]
        body = "".join(f"{json.dumps(header)}\n{content}" for header in headers)
        return ben.send_request("POST", "/v1/file-sets", body).require_success().json["versions"][0]["version"]

    save_parts(["shp", "dbf"] if IS_CONTROL else ["shp", "dbf", "shx"], "first")
    if not IS_CONTROL:
        ben.delete_file("job/roads.shx").require_success()
    version = save_parts(["shp", "dbf"], "second")
    save_parts(["shp", "dbf"], "third")
    result = ana.run_cli("restore", "job/roads.shp", version)
    contents = [ana.read_file(f"job/roads.{extension}").body for extension in ("shp", "dbf")]
    return contents == [b"second"] * 2, f"exit code {result.returncode}, {result.stderr.strip()!r}, contents {contents}"


run_case(check_case)
