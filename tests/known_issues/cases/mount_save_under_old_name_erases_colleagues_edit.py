"""A stale save replaces a colleague's edit of a renamed file, after a save under the file's old name.

With --control Ana does not save under the old name first.
"""

from cli_harness import IS_CONTROL, run_case


def run_step(drive, user, script):
    """Runs `script`, updates both users' peers, and returns its exit code and standard error."""
    result = user.run_program("sh", "-c", script)
    for reader in (drive.ana, drive.ben):
        reader.list_names()
    return result.returncode, result.stderr


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    for user in (ana, ben):
        user.start_mount()
    run_step(drive, ben, "seq 5 > drive/draft")
    run_step(drive, ana, "cp drive/draft local")
    run_step(drive, ben, "mv drive/draft drive/final; echo ben >> drive/final")
    run_step(drive, ana, "echo ana >> local" + ("" if IS_CONTROL else "; cp local drive/draft"))
    result = run_step(drive, ana, "cp local drive/final")
    contents = {name: ben.read_file(name) for name in ben.list_names()}
    return any("ben" in content for content in contents.values()), f"cp returned {result}; {contents}"


run_case(check_case)
