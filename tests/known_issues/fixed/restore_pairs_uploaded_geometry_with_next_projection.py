"""`restore roads.shp 1` gives the old geometry the `.prj` of the next state, if the old one was uploaded part by part.

Trigger: rclone uploads a shapefile in degrees without a `.prj`, and then its reprojection to UTM, one file at a time.
Expected: exactly the parts of the first state, or a refusal. With --control `put -r` saves the first state.
"""

import os

from cli_harness import IS_CONTROL, require_programs, run_case
from client_support import configure_rclone


def check_case(drive):
    require_programs("ogr2ogr")
    ana = drive.ana
    configure_rclone(ana)
    (ana.home / "points.csv").write_text('WKT,name\n"POINT(115.8 -31.9)",a\n"POINT(115.9 -32.0)",b\n')
    ana.run_program("ogr2ogr", "-nln", "roads", "old", "points.csv", check=True)
    ana.run_program("ogr2ogr", "-s_srs", "EPSG:4326", "-t_srs", "EPSG:32750", "new", "old/roads.shp", check=True)
    for path in (ana.home / "old").iterdir():
        os.utime(path, (1_700_000_000,) * 2)
    upload_command = ["rclone", "copy", "--transfers", "1", "--check-first", "--order-by", "name"]
    if IS_CONTROL:
        ana.run_cli("put", "-r", "old", "job", check=True)
    else:
        ana.run_program(*upload_command, "old", "drive:job", check=True)
    ana.run_program(*upload_command, "new", "drive:job", check=True)
    result = ana.run_cli("restore", "job/roads.shp", "1")
    names = ana.list_names("job")
    is_old_geometry = ana.run_cli("cat", "job/roads.shp", text=False).stdout == (ana.home / "old/roads.shp").read_bytes()
    is_correct = not is_old_geometry if result.returncode else is_old_geometry and "roads.prj" not in names
    return is_correct, f"exit code {result.returncode}; old geometry: {is_old_geometry}; parts: {names}"


run_case(check_case)
