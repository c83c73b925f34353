"""`restore` of one part of a shapefile leaves the other parts in their newer state.

Trigger: all parts are saved together twice, and the `.shp` is restored to its first version.
Expected: the parts have one state afterwards. With --control the directory is restored.
"""

import datetime
import time

from cli_harness import IS_CONTROL, run_case

PART_NAMES = ("sites.shp", "sites.shx", "sites.dbf")


def save_parts(user, content):
    for name in PART_NAMES:
        (user.home / name).write_text(content)
    user.run_cli("put", "--atomic", *PART_NAMES, "job/", check=True)


def check_case(drive):
    ana = drive.ana
    save_parts(ana, "first")
    first_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    save_parts(ana, "second")
    ana.run_cli("restore", "--at", first_time, *(["-r", "job"] if IS_CONTROL else ["job/sites.shp"]))
    contents = [ana.read_file(f"job/{name}") for name in PART_NAMES]
    return len(set(contents)) == 1, f"the parts have {contents}"


run_case(check_case)
