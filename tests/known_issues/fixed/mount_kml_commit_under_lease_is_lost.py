"""GDAL, and so QGIS, reports success for the commit of a KML layer that the mount has refused because of a colleague's lease.

Expected: the commit fails, or its feature is on the drive or in an unsaved edit. With --control nobody holds the lease.
"""

from cli_harness import IS_CONTROL, require_programs, run_case

PROGRAM = """
from osgeo import ogr
dataset = ogr.Open("drive/points.kml", 1)
layer = dataset.GetLayer(0)
feature = ogr.Feature(layer.GetLayerDefn())
feature.SetField("name", "added")
feature.SetGeometry(ogr.CreateGeometryFromWkt("POINT(9 9)"))
print(layer.CreateFeature(feature) == layer.SyncToDisk() == 0)
"""


def check_case(drive):
    require_programs("ogr2ogr")
    ana = drive.ana
    ana.start_mount()
    (ana.home / "points.csv").write_text('WKT,name\n"POINT(1 1)",first\n')
    ana.run_program("ogr2ogr", "-a_srs", "EPSG:4326", "-select", "name", "drive/points.kml", "points.csv", check=True)
    if not IS_CONTROL:
        drive.ben.hold_lease("points.kml")
    is_committed = ana.run_program("/usr/bin/python3", "-c", PROGRAM, check=True).stdout == "True\n"
    is_stored = "added" in ana.read_file("points.kml") or bool(ana.run_cli("--json", "unsaved").stdout)
    return is_stored or not is_committed, f"the commit has succeeded: {is_committed}; it is stored: {is_stored}"


run_case(check_case)
