"""`restore a.shp 1` deletes the .prj and .cpg of a shapefile that `cp` has written to the mount after the other parts.

Expected: the first state with all five parts, or a refusal. With --control `cp` writes the .prj and .cpg first.
"""

import time

from cli_harness import IS_CONTROL, require_programs, run_case

EXTENSIONS = ["prj", "cpg", "shp", "shx", "dbf"] if IS_CONTROL else ["shp", "shx", "dbf", "prj", "cpg"]


def check_case(drive):
    require_programs("ogr2ogr")
    ana = drive.ana
    ana.start_mount()
    (ana.home / "points.csv").write_text('WKT,name\n"POINT(1 2)",first\n')
    ana.run_program("ogr2ogr", "-a_srs", "EPSG:4326", "-lco", "ENCODING=UTF-8", "a.shp", "points.csv", check=True)
    (ana.home / "drive/job").mkdir()
    ana.run_program("cp", *(f"a.{extension}" for extension in EXTENSIONS), "drive/job", check=True)
    time.sleep(3)
    ana.run_program("ogr2ogr", "-append", "-nln", "a", "drive/job/a.shp", "a.shp", check=True)
    time.sleep(3)
    sizes = [version["size"] for version in ana.list_versions("job/a.shp")]
    result = ana.run_cli("restore", "job/a.shp", 1)
    names = sorted(ana.list_names("job"))
    return len(names) == 5, f"sizes of a.shp's versions {sizes}; exit code {result.returncode}; the drive has {names}"


run_case(check_case)
