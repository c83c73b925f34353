"""A file that was read through one interface and is saved through another replaces a colleague's edit.

Trigger: Ana copies a file out of the drive. Ben edits it. Ana saves her edited copy through another interface.
Expected: for each pair of interfaces, a refusal or a conflict copy. A file that Ana has never had is replaced without one.
"""

from cli_harness import run_case

READERS = ["get", "cat", "put", "sync", "mount", "webdav"]
WRITERS = ["mount", "webdav", "sync"]


def copy_file_out(ana, reader, path):
    """Gives Ana version 1 of `path` through `reader`."""
    directory = path.split("/")[0]
    if reader == "put":
        ana.run_cli("put", "-", path, input="first\n", check=True)
        return
    ana.drive.ben.run_cli("put", "-", path, input="first\n", check=True)
    ana.run_cli("ls", "--consistency", "latest", directory, check=True)
    if reader == "get":
        ana.run_cli("get", path, f"{directory}.copy", check=True)
    elif reader == "cat":
        ana.run_cli("cat", path, check=True)
    elif reader == "sync":
        ana.run_cli("sync", "--once", directory, directory, check=True)
    elif reader == "mount":
        ana.run_program("cat", f"drive/{path}", check=True)
    elif reader == "webdav":
        assert ana.send_webdav_request("GET", path).status == 200


def save_copy(ana, writer, path):
    directory, content = path.split("/")[0], "first\nby ana\n"
    if writer == "mount":
        ana.run_program("sh", "-c", f"cat > drive/{path}", input=content)
    elif writer == "webdav":
        ana.send_webdav_request("PUT", path, content)
    else:
        ana.run_cli("sync", "--once", directory, directory, check=True)
        (ana.home / path).write_text(content)
        ana.run_cli("sync", "--once", directory, directory)


def check_case(drive):
    ana, ben = drive.ana, drive.ben
    ana.start_mount()
    findings = []
    for reader, writer in ((reader, writer) for reader in [*READERS, "never"] for writer in WRITERS if reader != writer):
        directory = f"{reader}-{writer}"
        path = f"{directory}/plan"
        copy_file_out(ana, reader, path)
        ben.run_cli("put", "--force", "-", path, input="first\nby ben\n", check=True)
        ana.run_cli("ls", "--consistency", "latest", directory, check=True)
        save_copy(ana, writer, path)
        contents = sorted(ben.read_file(f"{directory}/{name}") for name in ben.list_names(directory))
        is_correct = contents == ["first\nby ana\n"] if reader == "never" else "first\nby ben\n" in contents
        if not is_correct:
            findings.append(f"{directory} has {contents}")
    return not findings, "; ".join(findings) or "Ben's edit has survived each pair of interfaces"


run_case(check_case)
