"""What users at one or two sites see of each other."""

import datetime
import random
import re
import sqlite3
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cli_harness import Drive, wait_until
from gateway_harness import TIMEOUT_SECONDS, Gateway
from smb_client import (
    ACCESS_DENIED,
    ARCHIVE,
    CREATE,
    DELETE,
    DELETE_ON_CLOSE,
    DISK_FULL,
    EXCLUSIVE_LOCK,
    HIDDEN,
    LOCK_NOT_GRANTED,
    NAME_COLLISION,
    NAME_NOT_FOUND,
    OVERWRITE,
    READ,
    READ_ONLY,
    SHARE_READ,
    SHARED_LOCK,
    SHARING_VIOLATION,
    SUCCESS,
    UNLOCK,
    WRITE,
    DirectoryWatch,
    SmbClient,
    get_status,
    lock_range,
    read_content,
    write_content,
)
from smbprotocol.open import Open, RequestedOplockLevel

ADDED, REMOVED, MODIFIED = 1, 2, 3
SQLITE_PENDING_BYTE = 0x4000_0000


def wait_for_content(client: SmbClient, path: str, content: bytes | None) -> None:
    wait_until(lambda: client.find_content(path) == content, f"{path} has the expected content", TIMEOUT_SECONDS)


def share_file(author: SmbClient, reader: SmbClient, path: str, content: bytes) -> None:
    author.write_file(path, content)
    wait_for_content(reader, path, content)


def test_open_for_writing_excludes_other_writers_and_names_its_holder(
    eva: SmbClient, colleague: SmbClient, job: str
) -> None:
    path = f"{job}/plan.dwg"
    share_file(eva, colleague, path, b"first")
    with eva.open_file(path, READ | WRITE) as handle, eva.open_file(f"{job}/new.dwg", WRITE, CREATE):
        assert handle.read(0, 5) == b"first"
        handle.write(b"later")
        assert colleague.try_open(path, WRITE) == SHARING_VIOLATION
        assert colleague.try_open(path.upper(), READ | WRITE, OVERWRITE) == SHARING_VIOLATION
        assert colleague.try_open(f"{job}/new.dwg", WRITE, CREATE) == SHARING_VIOLATION
        assert get_status(lambda: colleague.rename_file(path, f"{job}/other.dwg")) == SHARING_VIOLATION
        assert get_status(lambda: colleague.delete_file(path)) == SHARING_VIOLATION
        assert colleague.read_file(path) == b"first"
        assert colleague.read_file(f"{path}:meshdrive.lease").startswith(b"eva on ")
    with colleague.open_file(path, READ | WRITE) as handle:
        assert read_content(handle) == b"later"


def test_concurrent_increments_are_all_saved(drive: Drive, clients: dict[str, SmbClient], job: str) -> None:
    """A colleague's save can fall between Samba's lookup and its `open`."""
    path, increment_count = f"{job}/counter.txt", 15
    clients["eva"].write_file(path, b"000")

    def increment_counter(client: SmbClient) -> None:
        with client.open_file(path, READ | WRITE) as handle:
            handle.write(b"%03d" % (int(read_content(handle)) + 1))

    def run_user(client: SmbClient) -> None:
        wait_until(lambda: client.try_open(path) == SUCCESS, f"{path} exists", TIMEOUT_SECONDS)
        for _ in range(increment_count):
            while (status := get_status(lambda: increment_counter(client))) != SUCCESS:
                assert status == SHARING_VIOLATION

    with ThreadPoolExecutor() as pool:
        list(pool.map(run_user, clients.values()))
    assert drive.ana.read_file(path) == f"{increment_count * len(clients):03}"
    assert drive.ana.list_names(job) == ["counter.txt"]


def test_range_lock_takes_the_lease(eva: SmbClient, colleague: SmbClient, job: str) -> None:
    path = f"{job}/survey.mdb"
    share_file(eva, colleague, path, b"rows")
    with eva.open_file(path) as handle, colleague.open_file(path) as other_handle:
        lock_range(handle, EXCLUSIVE_LOCK, 0)
        lock_range(handle, EXCLUSIVE_LOCK, 2)
        lock_range(handle, UNLOCK, 2)
        assert get_status(lambda: lock_range(other_handle, EXCLUSIVE_LOCK)) == LOCK_NOT_GRANTED
        assert colleague.try_open(path, WRITE) == SHARING_VIOLATION
        # Every reader of a compound file sets such a lock.
        lock_range(other_handle, EXCLUSIVE_LOCK, 0x7FFF_FF93)
        lock_range(handle, UNLOCK)
        lock_range(other_handle, EXCLUSIVE_LOCK)
        assert eva.try_open(path, WRITE) == SHARING_VIOLATION
    with eva.open_file(path, READ | WRITE) as handle, colleague.open_file(path) as other_handle:
        lock_range(handle, EXCLUSIVE_LOCK)
        assert get_status(lambda: lock_range(other_handle, EXCLUSIVE_LOCK)) == LOCK_NOT_GRANTED


@pytest.mark.xfail(raises=AssertionError, reason="Samba does not pass share modes to the file system")
def test_open_that_denies_writes_excludes_other_writers(eva: SmbClient, gus: SmbClient, job: str) -> None:
    share_file(eva, gus, f"{job}/xref.dwg", b"first")
    with eva.open_file(f"{job}/xref.dwg", share=SHARE_READ):
        assert gus.try_open(f"{job}/xref.dwg", WRITE) == SHARING_VIOLATION


def test_no_oplock_is_granted(eva: SmbClient, job: str) -> None:
    eva.write_file(f"{job}/plan.dwg", b"first")
    for level in (RequestedOplockLevel.SMB2_OPLOCK_LEVEL_II, RequestedOplockLevel.SMB2_OPLOCK_LEVEL_BATCH):
        handle = eva.open_handle(f"{job}/plan.dwg", oplock=level)
        assert handle.oplock_level == RequestedOplockLevel.SMB2_OPLOCK_LEVEL_NONE
        handle.close()
    leasing_capability = 0x2
    assert not eva.connection.server_capabilities.get_value() & leasing_capability


def test_changes_reach_an_open_directory(eva: SmbClient, colleague: SmbClient, job: str) -> None:
    # The path takes several of Samba's datagrams.
    names = ["Sub" + "x" * 240] * 4
    for depth in range(len(names)):
        eva.create_directory("/".join([job, *names[: depth + 1]]))
    watch, tree_watch = DirectoryWatch(colleague, job.upper()), DirectoryWatch(colleague, job, is_recursive=True)

    def wait_for_change(watch: DirectoryWatch, action: int, name: str) -> None:
        wait_until(lambda: (action, name) in watch.poll_changes(), f"action {action} of {name}", TIMEOUT_SECONDS)

    eva.write_file(f"{job}/Plän.dwg", b"first")
    wait_for_change(watch, ADDED, "Plän.dwg")
    wait_for_change(watch, MODIFIED, "Plän.dwg")
    assert colleague.read_file(f"{job}/Plän.dwg") == b"first"
    watch.changes.clear()
    eva.write_file(f"{job}/Plän.dwg", b"second")
    wait_for_change(watch, MODIFIED, "Plän.dwg")
    assert colleague.read_file(f"{job}/Plän.dwg") == b"second"
    eva.rename_file(f"{job}/Plän.dwg", "/".join([job, *names, "old.dwg"]))
    wait_for_change(watch, REMOVED, "Plän.dwg")
    wait_for_change(tree_watch, ADDED, "\\".join([*names, "old.dwg"]))
    assert colleague.list_names(job) == names[:1]


def save_by_renames(
    client: SmbClient, document: Open, path: str, content: bytes, temporary_path: str, backup_path: str
) -> Open:
    """Saves the open `document` as Office and AutoCAD do, and returns its new handle."""
    client.write_file(temporary_path, content, CREATE)
    document.close()
    if client.try_open(backup_path) == SUCCESS:
        client.delete_file(backup_path)
    client.rename_file(path, backup_path)
    client.rename_file(temporary_path, path)
    return client.open_handle(path, READ | WRITE, share=SHARE_READ)


@pytest.mark.parametrize(
    ("name", "lock_name", "backup_name"),
    [("report.docx", "~$report.docx", "~WRL0001.tmp"), ("plan.dwg", "plan.dwl", "plan.bak")],
    ids=["office", "autocad"],
)
def test_users_take_turns_at_a_document(
    drive: Drive, clients: dict[str, SmbClient], job: str, name: str, lock_name: str, backup_name: str
) -> None:
    path, lock_path, backup_path = (f"{job}/{name}" for name in (name, lock_name, backup_name))
    generator = random.Random(1)
    content = generator.randbytes(100_000)
    clients["finn"].write_file(path, content)
    logins = ["eva", "gus", "eva", "finn", "gus"]
    for login, next_login in zip(logins, [*logins[1:], "eva"]):
        client, next_client = clients[login], clients[next_login]
        wait_for_content(client, path, content)
        wait_for_content(client, lock_path, None)
        document = client.open_handle(path, READ | WRITE, share=SHARE_READ)
        assert read_content(document) == content
        with client.open_file(lock_path, WRITE | DELETE, OVERWRITE, options=DELETE_ON_CLOSE) as lock_file:
            lock_file.write(login.encode())
            wait_for_content(next_client, lock_path, login.encode())
            for _ in range(2):
                content = generator.randbytes(100_000)
                document = save_by_renames(client, document, path, content, f"{job}/sav0001.tmp", backup_path)
                if backup_name.endswith(".tmp"):
                    client.delete_file(backup_path)
                wait_for_content(next_client, path, content)
                assert next_client.try_open(path, READ | WRITE) == SHARING_VIOLATION
            document.close()
    assert set(drive.ana.list_names(job)) == {name, backup_name} - {"~WRL0001.tmp"}
    authors = [version["member"] for version in drive.ana.list_versions(path) if not version["deleted"]]
    assert authors == ["finn", *(login for login in logins for _ in range(2))]


def test_stale_save_never_replaces_a_colleagues_version_silently(
    drive: Drive, eva: SmbClient, gus: SmbClient, job: str
) -> None:
    path = f"{job}/notes.txt"
    share_file(gus, eva, path, b"first\n")
    gus.write_file(path, b"first\nby gus\n")
    wait_until(lambda: eva.try_open(path, READ | WRITE) == SUCCESS, "the lease has ended", TIMEOUT_SECONDS)
    assert get_status(lambda: eva.write_file(path, b"first\nby eva\n")) == ACCESS_DENIED
    assert drive.ana.read_file(path) == "first\nby gus\n"
    eva.write_file(f"{job}/notes.tmp", b"first\nby eva\n")
    eva.delete_file(path)
    eva.rename_file(f"{job}/notes.tmp", path)
    contents = {drive.ana.read_file(f"{job}/{name}") for name in drive.ana.list_names(job)}
    assert contents == {"first\nby gus\n", "first\nby eva\n"}


def test_concurrent_renames_to_one_name_replace_nothing(drive: Drive, eva: SmbClient, gus: SmbClient, job: str) -> None:
    clients = {"eva": eva, "gus": gus}

    def rename_file(login: str, index: int) -> int:
        return get_status(lambda: clients[login].rename_file(f"{job}/{login}-{index}", f"{job}/report-{index}"))

    for index in range(5):
        for login, client in clients.items():
            client.write_file(f"{job}/{login}-{index}", login.encode())
        with ThreadPoolExecutor() as pool:
            assert sorted(pool.map(rename_file, clients, [index] * 2)) == [SUCCESS, NAME_COLLISION]
    assert len(drive.ana.list_names(job)) == 10


def test_rename_replaces_only_a_file_that_samba_has_found(
    perth: Gateway, eva: SmbClient, gus: SmbClient, job: str
) -> None:
    eva.write_file(f"{job}/draft", b"by eva")
    # These are Samba's two calls, with a colleague's save between them.
    directory = perth.directory / "users/eva/drive" / job
    assert not (directory / "report").exists()
    share_file(gus, eva, f"{job}/report", b"by gus")
    with pytest.raises(FileExistsError):
        (directory / "draft").rename(directory / "report")
    assert perth.get_user_statuses()["eva"]["unsaved_edit_count"] == 0
    eva.write_file(f"{job}/draft", b"by gus, and by eva")
    eva.rename_file(f"{job}/draft", f"{job}/REPORT", may_replace=True)
    wait_for_content(gus, f"{job}/report", b"by gus, and by eva")


@pytest.mark.parametrize("options", [["--at"], ["--member", "gus", "--since"]], ids=["time", "member"])
def test_tree_restore_restores_attributes(
    drive: Drive, eva: SmbClient, gus: SmbClient, job: str, options: list[str]
) -> None:
    path = f"{job}/plan.dwg"
    share_file(eva, gus, path, b"plan")
    time_text = datetime.datetime.now(datetime.timezone.utc).isoformat()
    gus.set_attributes(path, HIDDEN | READ_ONLY)
    gus.set_attributes(job, HIDDEN)

    def is_directory_hidden() -> bool:
        with eva.open_file(job) as handle:
            return bool(handle.file_attributes & HIDDEN)

    wait_until(is_directory_hidden, "the directory is hidden", TIMEOUT_SECONDS)
    wait_until(lambda: len(drive.ana.list_versions(path)) == 2, "the attributes are saved", TIMEOUT_SECONDS)
    drive.ana.run_cli("restore", "-r", job, *options, time_text, check=True)
    first, changed, restored = (version.get("extended_attributes") for version in drive.ana.list_versions(path))
    assert first == restored != changed
    wait_until(lambda: not is_directory_hidden(), "the directory is visible", TIMEOUT_SECONDS)


def test_attributes_and_streams_reach_the_other_site(drive: Drive, eva: SmbClient, gus: SmbClient, job: str) -> None:
    path, zone = f"{job}/setup.zip", b"[ZoneTransfer]\r\nZoneId=3\r\n"
    with eva.open_file(path, READ | WRITE, CREATE) as handle:
        handle.write(b"content")
        eva.write_file(f"{path}:Zone.Identifier", zone)
    assert len(drive.ana.list_versions(path)) == 1
    eva.write_file(f"{path}:note", b"later")
    assert get_status(lambda: eva.write_file(f"{path}:large", bytes(5000))) == DISK_FULL
    creation_time = datetime.datetime(2001, 2, 3, 4, 5, 6)
    creation_ticks = (creation_time - datetime.datetime(1601, 1, 1)) // datetime.timedelta(microseconds=1) * 10
    eva.set_attributes(path, READ_ONLY | HIDDEN | ARCHIVE, creation_ticks)
    eva.set_attributes(job, HIDDEN)
    drive.ana.save_file(path, "saved through another interface")
    wait_for_content(gus, path, b"saved through another interface")
    with gus.open_file(path) as handle:
        assert handle.file_attributes == READ_ONLY | HIDDEN | ARCHIVE
        assert handle.creation_time.replace(tzinfo=None) == creation_time
    assert [gus.read_file(f"{path}:{stream}") for stream in ("zone.identifier", "note")] == [zone, b"later"]
    assert gus.try_open(path, WRITE) == ACCESS_DENIED
    wait_until(lambda: gus.open_handle(job).file_attributes & HIDDEN, "the directory is hidden", TIMEOUT_SECONDS)


def test_names_ignore_letter_case(drive: Drive, eva: SmbClient, job: str) -> None:
    eva.create_directory(f"{job}/site")
    eva.write_file(f"{job}/SITE/plan.dwg", b"first")
    eva.write_file(f"{job}/Site/PLAN.DWG", b"second")
    eva.rename_file(f"{job}/site/plan.dwg", f"{job}/site/Plan.dwg")
    eva.rename_file(f"{job}/site", f"{job}/Site")
    assert (drive.ana.list_names(job), drive.ana.list_names(f"{job}/site")) == (["Site"], ["Plan.dwg"])
    assert eva.read_file(f"{job}/site/plan.dwg") == b"second"


def build_shapefile(record_count: int, fill: bytes) -> dict[str, bytes]:
    def build_part(record_bytes: int) -> bytes:
        length = 100 + record_count * record_bytes
        return struct.pack(">i20xi", 9994, length // 2) + struct.pack("<ii64x", 1000, 1) + fill * (length - 100)

    table = struct.pack("<B3xIHH20x", 3, record_count, 33, 4) + b"\r" + fill * 4 * record_count
    return {"shp": build_part(28), "shx": build_part(8), "dbf": table}


@pytest.mark.parametrize("record_count", [1, 2])
def test_copy_over_a_shapefile_is_one_transaction(
    drive: Drive, eva: SmbClient, gus: SmbClient, job: str, record_count: int
) -> None:
    for parts in (build_shapefile(1, b"1"), build_shapefile(record_count, b"2")):
        for extension, content in parts.items():
            eva.write_file(f"{job}/sites.{extension}", content)
        for extension, content in parts.items():
            wait_for_content(gus, f"{job}/sites.{extension}", content)
    assert len({drive.ana.list_versions(f"{job}/sites.{extension}")[-1]["saved_ns"] for extension in parts}) == 1
    with eva.open_file(f"{job}/sites.dbf", READ | WRITE):
        assert gus.try_open(f"{job}/sites.shp", WRITE) == SHARING_VIOLATION
        assert eva.try_open(f"{job}/sites.dbf", READ | WRITE) == SUCCESS


def test_sqlite_transaction_holds_the_lease(
    drive: Drive, eva: SmbClient, gus: SmbClient, job: str, tmp_path: Path
) -> None:
    path, database, states = f"{job}/sites.gpkg", sqlite3.connect(tmp_path / "database"), []
    for statement in ("CREATE TABLE sites (name)", "INSERT INTO sites VALUES ('a')", "INSERT INTO sites VALUES ('b')"):
        database.executescript(statement)
        states.append((tmp_path / "database").read_bytes())
    share_file(eva, gus, path, states[0])
    reserved_byte, shared_range = SQLITE_PENDING_BYTE + 1, (SQLITE_PENDING_BYTE + 2, 510)
    # These are the calls of SQLite on Windows, with a rollback journal.
    with eva.open_file(path, READ | WRITE) as handle, gus.open_file(path, READ | WRITE) as other_handle:
        for reader in (handle, other_handle):
            lock_range(reader, SHARED_LOCK, *shared_range)
            assert read_content(reader) == states[0]
        lock_range(handle, EXCLUSIVE_LOCK, reserved_byte)
        assert get_status(lambda: lock_range(other_handle, EXCLUSIVE_LOCK, reserved_byte)) == LOCK_NOT_GRANTED
        with eva.open_file(f"{path}-journal", READ | WRITE, CREATE) as journal:
            journal.write(bytes.fromhex("d9d505f920a163d7") + bytes(504))
            journal.flush()
            lock_range(handle, EXCLUSIVE_LOCK, SQLITE_PENDING_BYTE)
            lock_range(handle, UNLOCK, *shared_range)
            lock_range(handle, EXCLUSIVE_LOCK, *shared_range)
            write_content(handle, states[1])
            handle.flush()
            assert len(drive.ana.list_versions(path)) == 1
        eva.delete_file(f"{path}-journal")
        assert len(drive.ana.list_versions(path)) == 2
    wait_for_content(gus, path, states[1])
    share_file(gus, eva, path, states[2])
    assert drive.ana.list_names(job) == ["sites.gpkg"]


def test_smbclient_copies_files(perth: Gateway, gus: SmbClient, job: str, tmp_path: Path) -> None:
    content = random.Random(2).randbytes(3_000_000)
    (tmp_path / "scan.las").write_bytes(content)
    commands = f"cd {job}; lcd {tmp_path}; put scan.las; scopy scan.las copy.las; get copy.las; del scan.las"
    result = perth.run_tool("smbclient", "eva", "//127.0.0.1/drive", "--command", commands)
    assert result.returncode == 0, result.stdout
    assert (tmp_path / "copy.las").read_bytes() == content
    wait_for_content(gus, f"{job}/copy.las", content)
    wait_until(lambda: gus.try_open(f"{job}/scan.las") == NAME_NOT_FOUND, "scan.las is deleted", TIMEOUT_SECONDS)
    assert "Disk|drive" in perth.run_tool("smbclient", "eva", "--grepable", "--list", "127.0.0.1").stdout


def test_previous_versions_come_from_the_history(
    perth: Gateway, eva: SmbClient, gus: SmbClient, job: str, tmp_path: Path
) -> None:
    old_content = random.Random(3).randbytes(1_500_000)
    gus.create_directory(f"{job}/site")
    gus.write_file(f"{job}/site/deleted.txt", b"deleted")
    gus.write_file(f"{job}/site/plan.dwg", old_content)
    second = int(time.time()) + 1
    wait_until(lambda: time.time() > second, "the next second has begun")
    gus.write_file(f"{job}/site/plan.dwg", b"newer")
    gus.delete_file(f"{job}/site/deleted.txt")
    # Samba 4.17 opens a previous version only in a directory whose path still exists.
    gus.rename_file(f"{job}/site", f"{job}/done")
    gus.create_directory(f"{job}/site")
    wait_until(lambda: eva.list_names(job) == ["done", "site"], "both directories exist", TIMEOUT_SECONDS)
    past_directory = time.strftime(f"@GMT-%Y.%m.%d-%H.%M.%S/{job}/site", time.gmtime(second))
    commands = [
        f"lcd {tmp_path}",
        f"ls {past_directory}/*",
        *(f"get {past_directory}/{name} {name}" for name in ("plan.dwg", "deleted.txt")),
    ]
    result = perth.run_tool(
        "smbclient", "eva", "//127.0.0.1/drive", "--command", "; ".join([*commands, f"allinfo {job}"])
    )
    assert [(tmp_path / name).read_bytes() for name in ("plan.dwg", "deleted.txt")] == [old_content, b"deleted"], (
        result.stdout
    )
    assert re.search(r"plan\.dwg +A +1500000", result.stdout), result.stdout
    assert re.search(r"^@GMT-.*\.00\.00$", result.stdout, re.MULTILINE), result.stdout
    result = perth.run_tool(
        "smbclient", "eva", "//127.0.0.1/drive", "--command", f"put {tmp_path}/deleted.txt {past_directory}/plan.dwg"
    )
    assert "NT_STATUS_MEDIA_WRITE_PROTECTED" in result.stdout
