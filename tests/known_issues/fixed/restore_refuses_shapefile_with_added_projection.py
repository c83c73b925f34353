"""`restore roads.shp 1` is refused if the `.prj` was added alone, although the next state kept that same `.prj`.

Trigger: `put -r` saves a shapefile, `put` adds its missing `.prj`, and `put -r` later saves an edit of the other parts.
Expected: the first state with its `.prj`. With --control the first `put -r` includes the `.prj`.
"""

import time

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, directory = drive.ana, drive.ana.home / "job"
    directory.mkdir()

    def write_parts(extensions, content):
        for extension in extensions:
            (directory / f"roads.{extension}").write_text(content)

    write_parts(["shp", "shx", "dbf"] + ["prj"] * IS_CONTROL, "first")
    ana.run_cli("put", "-r", "job", "job", check=True)
    if not IS_CONTROL:
        write_parts(["prj"], "first")
        ana.run_cli("put", "job/roads.prj", "job/", check=True)
    time.sleep(5)
    write_parts(["shp", "shx", "dbf"], "second")
    ana.run_cli("put", "-r", "job", "job", check=True)
    result = ana.run_cli("restore", "job/roads.shp", "1")
    contents = [ana.read_file(f"job/roads.{extension}") for extension in ("shp", "shx", "dbf", "prj")]
    return contents == ["first"] * 4, f"exit code {result.returncode}, {result.stderr.strip()!r}, contents {contents}"


run_case(check_case)
