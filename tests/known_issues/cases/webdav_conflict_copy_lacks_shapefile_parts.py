"""In WebDAV, the conflict copy of a shapefile has only the parts that the colleague has changed.

Trigger: Ana reads a shapefile before and after Ben's edit of its table, and then saves an edit of the older state.
Expected: a refusal, or a conflict copy with all three parts. With --control her edit has Ben's change, and leaves no copy.
"""

from cli_harness import IS_CONTROL, run_case

NAMES = ["sites.dbf", "sites.shp", "sites.shx"]


def check_case(drive):
    ana = drive.ana

    def read_parts():
        for name in NAMES:
            ana.send_webdav_request("GET", name)

    for name in NAMES:
        drive.ben.save_file(name, "first\n")
    read_parts()
    drive.ben.save_file("sites.dbf", "first\nben\n")
    read_parts()
    for name in NAMES:
        if ana.send_webdav_request("PUT", name, "first\nben\nana\n" if IS_CONTROL else "first\nana\n").status == 412:
            return name == NAMES[0], f"{name} was refused"
    copies = [name for name in ana.list_names() if name not in NAMES]
    return len(copies) == (0 if IS_CONTROL else len(NAMES)), f"the conflict copies are {copies}"


run_case(check_case)
