"""`restore -r --at` restores only some parts of a shapefile that a colleague has leased.

Trigger: Ben holds the lease of roads.shp, which covers all parts, and Ana restores the directory.
Expected: the three parts of `roads` on the drive are of one state.
In the control nobody holds the lease.
"""

from cli_harness import IS_CONTROL, format_current_time, run_case

EXTENSIONS = ("shp", "shx", "dbf")


def check_parts(drive):
    ana, ben = drive.ana, drive.ben
    for state in ("old", "new"):
        past_time = format_current_time()
        for extension in EXTENSIONS:
            ben.save_file(f"north/roads.{extension}", f"{state} {extension}")
    if not IS_CONTROL:
        ben.hold_lease("north/roads.shp")
    result = ana.run_cli("restore", "-r", "north", "--at", past_time)
    states = [(ben.read_file(f"north/roads.{extension}") or "missing").split()[0] for extension in EXTENSIONS]
    return len(set(states)) == 1, f"exit code {result.returncode}; roads has {dict(zip(EXTENSIONS, states))}"


run_case(check_parts, timeout_seconds=120)
