"""While one user has a File Geodatabase open for updating, as QGIS has once it has loaded it, a colleague counts 0 features.

Expected: Ben counts both features, or cannot open the layer. With --control Ana opens it read-only.
"""

import subprocess

from cli_harness import IS_CONTROL, require_programs, run_case

PROGRAM = """
import sys
from osgeo import ogr
dataset = ogr.Open("drive/points.gdb", int(sys.argv[1]))
print(dataset.GetLayer(0).GetFeatureCount() if dataset else None, flush=True)
sys.stdin.read()
"""


def count_features(user, is_update):
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
    return user.start_program("/usr/bin/python3", "-c", PROGRAM, int(is_update), **options).stdout.readline().strip()


def check_case(drive):
    require_programs("ogr2ogr")
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    (ana.home / "points.csv").write_text('WKT,name\n"POINT(1 1)",first\n"POINT(2 2)",second\n')
    options = ["-a_srs", "EPSG:4326", "-nlt", "POINT", "-select", "name", "-f", "OpenFileGDB"]
    ana.run_program("ogr2ogr", *options, "drive/points.gdb", "points.csv", check=True)
    ben.run_cli("ls", "-r", "--consistency", "latest", check=True)
    counts = [count_features(ana, not IS_CONTROL), count_features(ben, True)]
    return counts in (["2", "2"], ["2", "None"]), f"Ana and Ben count {counts} features"


run_case(check_case)
