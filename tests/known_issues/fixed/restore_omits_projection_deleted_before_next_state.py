"""`restore a.shp 1` exits with 0 and omits the .prj, if the next state has none and its deletion came first.

Trigger: the .prj is deleted alone, and then the other parts are replaced in one transaction.
Expected: the old geometry returns with its .prj, or the restore is refused. With --control the deletion comes last.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana = drive.ana

    def save_parts(content, extensions):
        names = [f"a.{extension}" for extension in extensions]
        for name in names:
            (ana.home / name).write_text(content)
        ana.run_cli("put", "--atomic", *names, "job/", check=True)

    save_parts("first", ("shp", "shx", "dbf", "prj"))
    steps = [lambda: ana.run_cli("rm", "job/a.prj", check=True), lambda: save_parts("second", ("shp", "shx", "dbf"))]
    for step in reversed(steps) if IS_CONTROL else steps:
        step()
    result = ana.run_cli("restore", "job/a.shp", 1)
    state = (result.returncode, ana.read_file("job/a.shp"), ana.read_file("job/a.prj"))
    return state in ((0, "first", "first"), (2, "second", None)), f"exit code, .shp and .prj are {state}"


run_case(check_case)
