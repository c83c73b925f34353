"""A shapefile that is moved in a synchronized directory is saved as new files, so a stale save replaces an edit.

Trigger: Ana copies a shapefile from the mount. Ben edits it and moves it to another directory before one pass of `sync`.
Ana copies her edit of the older state to the new path.
Expected: she is refused, or a conflict copy has Ben's edit. With --control Ben saves the edit and uses `meshdrive mv`.
"""

from cli_harness import IS_CONTROL, Drive, run_case, wait_until
from client_support import list_file_paths

NAMES = ("roads.shp", "roads.shx", "roads.dbf")
TEXT = "".join(f"station {index} height {index * 7}\n" for index in range(20))


def check_stale_save(drive: Drive) -> tuple[bool, str]:
    ana, ben = drive.ana, drive.ben
    mount_point, local = ana.start_mount(), ben.home / "job"
    for name in ("draft", "final"):
        (local / name).mkdir(parents=True)
    for name in NAMES:
        (local / "draft" / name).write_text(name + TEXT)
    ben.run_cli("sync", "--once", "job", "job", check=True)
    wait_until((mount_point / "job/draft/roads.dbf").exists, "the mount has the shapefile", 60)
    ana.run_program("cp", *(mount_point / "job/draft" / name for name in NAMES), ".", check=True)
    (local / "draft/roads.dbf").write_text("roads.dbf" + TEXT.replace("height 35", "by ben"))
    if IS_CONTROL:
        ben.run_cli("sync", "--once", "job", "job", check=True)
        for name in NAMES:
            ben.run_cli("mv", f"job/draft/{name}", "job/final/", check=True)
    else:
        ben.run_program("mv", *(local / "draft" / name for name in NAMES), local / "final", check=True)
        ben.run_cli("sync", "--once", "job", "job", check=True)
    assert sorted(ben.list_names("job/final")) == sorted(NAMES) and not ben.list_names("job/draft")
    final_path = "job/final/roads.dbf"
    drive.wait_for_version(final_path, ben.list_versions(final_path)[-1]["version"])
    for name in NAMES:
        wait_until((mount_point / "job/final" / name).exists, f"the mount has {name}", 60)
    has_history = "moved from" in ben.run_cli("log", "job/final/roads.dbf").stdout
    (ana.home / "roads.dbf").write_text("roads.dbf" + TEXT + "by ana\n")
    exit_code = ana.run_program("cp", *NAMES, mount_point / "job/final").returncode
    paths = list_file_paths(ben)
    is_kept = any("by ben" in ben.read_file(path) for path in paths)
    return (
        is_kept and has_history,
        f"cp exited with {exit_code}; Ben's edit is kept: {is_kept}; `log` has the move: {has_history}; {paths}",
    )


run_case(check_stale_save)
