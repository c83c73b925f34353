"""A stale copy of a file over 8 MiB replaces a colleague's save, if any program has read one byte of that save.

Trigger: Ana copies a file to the mount, Ben changes it, `head` reads its first byte, and Ana copies her next edit.
Expected: a conflict copy has Ben's version. With --control nothing reads it.
"""

from cli_harness import IS_CONTROL, run_case, wait_until


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    mount_point = ana.start_mount()
    content = "a" * 9_000_000
    (ana.home / "scan").write_text(content)
    ana.run_program("cp", "scan", mount_point, check=True)
    ben.run_cli("put", "--force", "-", "scan", input=content + "ben", check=True)
    wait_until(lambda: (mount_point / "scan").stat().st_size > len(content), "Ana's mount shows Ben's version")
    if not IS_CONTROL:
        ana.run_program("head", "-c", "1", mount_point / "scan", check=True)
    (ana.home / "scan").write_text("ana" + content)
    ana.run_program("cp", "scan", mount_point)
    has_edit = any(path.read_text().endswith("ben") for path in mount_point.iterdir())
    return has_edit, f"a file has Ben's edit: {has_edit}"


run_case(check_case)
