"""An edit of the newest GeoPackage in a copy of its directory leaves a conflict copy when that is renamed into place.

Trigger: Ana reads job/sites.gpkg, and Ben adds a feature. Ana copies `job`, sets an attribute, and runs `rm -r job; mv new job`.
Expected: no conflict copy. With --control Ana has not read the first version.
"""

import time

from cli_harness import IS_CONTROL, run_case
from client_support import start_mount


def run_script(user, script, check=True):
    user.run_cli("ls", "-r", "--consistency", "latest")
    time.sleep(1.2)
    return user.run_program("bash", "-ec", f"cd drive; {script}", check=check)


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    start_mount(ana)
    start_mount(ben)
    (ben.home / "sites.csv").write_text("id,WKT\n1,POINT(1 2)\n")
    run_script(ben, "mkdir job; ogr2ogr job/sites.gpkg ~/sites.csv")
    if not IS_CONTROL:
        run_script(ana, "ogrinfo -q job/sites.gpkg")
    run_script(ben, "ogr2ogr -append job/sites.gpkg ~/sites.csv")
    update = "ogrinfo -q new/sites.gpkg -sql \"UPDATE sites SET id = '4' WHERE fid = 1\""
    run_script(ana, f"cp -r job new; {update}; rm -r job; mv new job")
    names = ben.list_names("job")
    return names == ["sites.gpkg"], f"job has {names}"


run_case(check_case)
