"""Ana moves three shapefiles into a subdirectory. Expected: the drive has only the new names, without a pause.
In the control, the files have other extensions.
"""

from cli_harness import IS_CONTROL, run_case
from client_support import run_sync_pass


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    directory = ana.home / "north"
    (directory / "archive").mkdir(parents=True)
    for name in ("roads", "rivers", "wells"):
        (ana.home / "points.csv").write_text(f'WKT,name\n"POINT(1 1)",{name}\n')
        ana.run_program("ogr2ogr", "-a_srs", "EPSG:4326", directory / f"{name}.shp", "points.csv", check=True)
    for path in list(directory.glob("*.*")) if IS_CONTROL else []:
        path.rename(f"{path}.bin")
    run_sync_pass(ana).check_returncode()
    for path in list(directory.glob("*.*")):
        path.rename(directory / "archive" / path.name)
    result = run_sync_pass(ana)
    names = ben.list_names("north")
    return names == [
        "archive"
    ], f"sync exited with {result.returncode}: {result.stderr!r}; north has {len(names)} entries"


run_case(check_case)
