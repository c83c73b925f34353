"""A file that was read through one interface and is saved through another replaces a colleague's edit.

Trigger: Ana fetches a file with `get`. Ben edits it. Ana copies her edited file to the mount, under the same home
directory. The same happens from `sync` to the mount, and from the mount to WebDAV.
Expected: a refusal or a conflict copy. With --control Ana reads the file through the mount.
"""

from cli_harness import IS_CONTROL, run_case


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    mount_point = ana.start_mount()
    ben.save_file("plan", "first\n")
    if IS_CONTROL:
        ana.run_program("cp", mount_point / "plan", "plan", check=True)
    else:
        ana.run_cli("get", "plan", check=True)
    ben.save_file("plan", "first\nby ben\n")
    exit_code = ana.run_program(
        "sh", "-c", "echo by ana >> plan && cp plan drive/plan"
    ).returncode
    names = [
        name for name in ben.list_names() if "by ben" in (ben.read_file(name) or "")
    ]
    return bool(names), f"cp exited with {exit_code}, and Ben's edit is in {names}"


run_case(check_case)
