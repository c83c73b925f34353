"""Users who replace a binary file in turns, and never read it, leave needless conflict copies.

Trigger: Ana, Ben and Ana again save unrelated binary content. Expected: no conflict copy. With --control it is text.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, suffix = drive.ana, "" if IS_CONTROL else "\0"
    mount_point = ana.start_mount()
    (ana.home / "output").write_text("first" + suffix)
    ana.run_program("cp", "output", mount_point, check=True)
    drive.ben.save_file("output", "second" + suffix)
    (ana.home / "output").write_text("third" + suffix)
    ana.run_program("cp", "output", mount_point, check=True)
    names = drive.ben.list_names()
    return names == ["output"], f"the drive has {names}"


run_case(check_case)
