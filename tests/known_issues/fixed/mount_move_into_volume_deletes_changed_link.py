"""`mv` of a directory into a volume on the mount deletes a symbolic link that has changed since its copy.

Trigger: this process takes the steps of `mv`. Between its copy and its deletion, Ben changes it, and fills an empty file.
Expected: their deletions fail, and that of an unchanged link succeeds. With --control Ben changes them before the copy.
"""

import os
import shutil

from cli_harness import IS_CONTROL, Drive, run_case, wait_until
from client_support import create_volume, get_error_name

CHANGED_NAMES = ("link", "empty")


def check_move(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    create_volume(drive, "camp")
    local = ben.home / "job"
    local.mkdir()
    for name in ("link", "unchanged"):
        os.symlink("old", local / name)
    (local / "empty").touch()
    ben.run_cli("put", "-r", "job", "job", check=True)
    mount_point = ana.start_mount()
    source, destination = mount_point / "job", mount_point / "camp/job"
    wait_until(lambda: source.exists() and len(os.listdir(source)) == 3, "the mount has job", 60)

    def change_entries() -> None:
        ben.run_program("ln", "-sfn", "new", local / "link", check=True)
        (local / "empty").write_text("new")
        ben.run_cli("put", "-r", "job", "job", check=True)
        wait_until(lambda: os.readlink(source / "link") == "new", "the mount has the link", 60)
        wait_until(lambda: (source / "empty").stat().st_size, "the mount has the content", 60)

    if IS_CONTROL:
        change_entries()
    assert get_error_name(os.rename, source, destination) == "EXDEV"
    shutil.copytree(source, destination, symlinks=True, copy_function=shutil.copyfile)
    if not IS_CONTROL:
        change_entries()
    errors = [get_error_name(os.unlink, source / name) for name in (*CHANGED_NAMES, "unchanged")]
    contents = {name: [ben.read_file(f"{parent}/{name}") for parent in ("job", "camp/job")] for name in CHANGED_NAMES}
    is_correct = all("new" in it for it in contents.values()) and "unchanged" not in ben.list_names("job")
    return (is_correct, f"the deletions gave {errors}; the old and the new paths have {contents}")


run_case(check_move)
