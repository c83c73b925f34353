"""Managing users, and failures of the drive and of the gateway's processes."""

import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from uuid import uuid4

import pytest
from cli_harness import SERVER_NAMES, Drive, is_mounted, wait_until
from gateway_harness import TIMEOUT_SECONDS, Gateway, is_listening
from smb_client import (
    ACCESS_DENIED,
    CREATE,
    EXCLUSIVE_LOCK,
    LOGON_FAILURE,
    OVERWRITE,
    READ,
    SUCCESS,
    WRITE,
    DirectoryWatch,
    SmbClient,
    get_status,
    lock_range,
)

USAGE_EXIT_CODE = 2


def test_users_are_added_and_removed_while_it_runs(drive: Drive, perth: Gateway, eva: SmbClient, job: str) -> None:
    member = "Zoë %U [x]"
    refusal = perth.try_add_user(perth.issue_ticket(member))
    assert (refusal.returncode, "--login" in refusal.stderr) == (USAGE_EXIT_CODE, True)
    assert perth.try_add_user(perth.issue_ticket("eva")).returncode == USAGE_EXIT_CODE
    assert perth.try_add_user(perth.issue_ticket("ops", "--kind", "server")).returncode == USAGE_EXIT_CODE
    refusal = perth.try_add_user(perth.issue_ticket(member), "--login", "zoe", "--name", "attended")
    assert (refusal.returncode, "peer remove attended" in refusal.stderr) == (USAGE_EXIT_CODE, True)
    perth.add_user(member, "--login", "Zoe")
    perth.wait_until_ready()
    assert perth.run_command("set-password", "zoe", input="\ufeffnew pässword\r\n").returncode == 0
    assert get_status(lambda: perth.connect_user("zoe")) == LOGON_FAILURE
    zoe = SmbClient(perth.port, "ZOE", "new pässword")
    zoe.open_handle(f"{job}/open.txt", WRITE, CREATE).write(b"still open")
    assert perth.run_command("remove-user", "zoe").returncode == 0
    assert [(version["member"], version["size"]) for version in drive.ana.list_versions(f"{job}/open.txt")] == [
        (member, 10)
    ]
    assert get_status(lambda: SmbClient(perth.port, "zoe", "new pässword")) == LOGON_FAILURE
    assert not (perth.directory / "users/zoe").exists()

    # This user gets the ID of the removed one.
    perth.add_user("rita", role="reader")
    perth.wait_until_ready()
    rita = perth.connect_user("rita")
    with rita.open_file(f"{job}/open.txt") as handle:
        lock_range(handle, EXCLUSIVE_LOCK)
        assert handle.read(0, 10) == b"still open"
        assert eva.try_open(f"{job}/open.txt", WRITE) == SUCCESS
    assert rita.try_open(f"{job}/open.txt", WRITE) == ACCESS_DENIED
    rita.disconnect()
    assert list(perth.get_user_statuses()) == ["eva", "finn", "rita"]


def test_share_admits_only_its_users_at_its_address(perth: Gateway, eva: SmbClient, job: str) -> None:
    assert not is_listening(perth.port, "127.0.0.2")
    for login in ("root", "nobody", "guest"):
        assert get_status(lambda: SmbClient(perth.port, login, "password")) == LOGON_FAILURE
    for arguments in (["serve"], ["serve", "--listen", "0.0.0.0"]):
        assert perth.run_command(*arguments).returncode == USAGE_EXIT_CODE
    assert "already running" in perth.run_command("serve", "--listen", "127.0.0.1", "--port", str(perth.port)).stderr
    users = perth.directory / "users"
    user_id = (users / "eva/peer").stat().st_uid
    assert Path(f"/proc/{perth.find_process_id('the peer of eva')}/status").read_text().count(str(user_id)) == 8
    for path, is_readable in [("eva/drive", True), ("eva/data", False), ("finn/drive", False), ("finn/peer", False)]:
        listing = subprocess.run(
            ["ls", users / path], user=user_id, group=user_id, extra_groups=[], capture_output=True
        )
        assert (listing.returncode == 0) == is_readable, path
    (users / "eva/drive" / job / "link").symlink_to(perth.directory / "samba/passwd")
    assert eva.try_open(f"{job}/link") != SUCCESS


def test_saves_that_fail_in_an_outage_are_retried(drive: Drive, perth: Gateway, eva: SmbClient, job: str) -> None:
    paths = [f"{job}/{name}" for name in ("closed.txt", "flushed.txt", "sites.shp")]
    eva.write_file(paths[0], b"first")
    # Samba serves the requests of one connection in turn.
    clients = [perth.connect_user("eva") for _ in paths]
    handles = [client.open_handle(path, READ | WRITE, OVERWRITE) for client, path in zip(clients, paths)]
    for handle in handles:
        handle.write(b"written before the outage")
    for name in SERVER_NAMES:
        drive.stop_peer(name, signal.SIGKILL)
    try:
        with ThreadPoolExecutor() as pool:
            flush = pool.submit(handles[1].flush)
            assert SUCCESS not in pool.map(get_status, [handles[0].close, handles[2].close])
            flush.result()
        assert perth.get_user_statuses()["eva"]["unsaved_edit_count"] == len(paths)
        problems = json.loads(perth.run_command("run", "eva", "status").stdout)["problems"]
        assert "unsaved_edits" in [problem["code"] for problem in problems]
        assert "unsaved edits" in perth.run_command("remove-user", "eva").stderr
    finally:
        for name in SERVER_NAMES:
            drive.start_peer(name)
    wait_until(
        lambda: perth.get_user_statuses()["eva"]["unsaved_edit_count"] == 0, "the edits are saved", TIMEOUT_SECONDS
    )
    drive.wait_for_peer("ana-laptop")
    assert [drive.ana.read_file(path) for path in paths] == ["written before the outage"] * len(paths)
    handles[1].write(b"WRITTEN")
    handles[1].close()
    assert drive.ana.read_file(paths[1]) == "WRITTEN before the outage"
    assert len(drive.ana.list_names(job)) == len(paths)
    for client in clients:
        client.disconnect()


@pytest.mark.parametrize(
    ("option", "refusing_value", "admitting_value"), [("--quota", "4KiB", "none"), ("--read-only", "true", "false")]
)
def test_refused_flush_is_retried(
    drive: Drive, perth: Gateway, eva: SmbClient, option: str, refusing_value: str, admitting_value: str
) -> None:
    volume, content = option.removeprefix("--"), "2" * 10_000
    drive.run_on_peer("perth-1", "volume", "create", volume, check=True)
    wait_until(lambda: eva.try_open(volume) == SUCCESS, "the volume exists", TIMEOUT_SECONDS)
    eva.write_file(f"{volume}/plan.dwg", b"1")
    handle = eva.open_handle(f"{volume}/plan.dwg", READ | WRITE)
    handle.write(content.encode())
    drive.run_on_peer("perth-1", "volume", "set", volume, option, refusing_value, check=True)

    def is_refusing() -> bool:
        return perth.run_command("run", "eva", "put", "-", f"{volume}/probe-{uuid4()}", input=content).returncode in (5, 6)

    wait_until(is_refusing, "eva's peer refuses saves", TIMEOUT_SECONDS)
    log_length = len(perth.log_path.read_text())
    handle.flush()
    get_status(handle.close)
    assert perth.get_user_statuses()["eva"]["unsaved_edit_count"] == 1
    wait_until(lambda: "remains unsaved" in perth.log_path.read_text()[log_length:], "a retry fails", TIMEOUT_SECONDS)
    drive.run_on_peer("perth-1", "volume", "set", volume, option, admitting_value, check=True)
    wait_until(
        lambda: perth.get_user_statuses()["eva"]["unsaved_edit_count"] == 0, "the edit is saved", TIMEOUT_SECONDS
    )
    assert drive.ana.read_file(f"{volume}/plan.dwg") == content


def test_flushed_and_closed_parts_of_a_shapefile_outlast_the_mount(
    drive: Drive, perth: Gateway, clients: dict[str, SmbClient], job: str
) -> None:
    finn, paths = clients["finn"], [f"{job}/sites.{extension}" for extension in ("shp", "shx", "dbf")]
    for content in (b"first", b"later"):
        handles = [finn.open_handle(path, READ | WRITE, OVERWRITE) for path in paths]
        for handle, path in zip(handles, paths):
            handle.write(content + path.encode())
        handles[0].flush()
        handles[1].flush()
        handles[2].close()
        assert perth.get_user_statuses()["finn"]["unsaved_edit_count"] == 0
        if content == b"first":
            handles[0].close()
            handles[1].close()
    process_id = perth.find_process_id("the mount of finn")
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: perth.find_process_id("the mount of finn") != process_id, "it is started again", TIMEOUT_SECONDS)
    perth.wait_until_ready()
    assert [drive.ana.read_file(path) for path in paths] == [f"first{path}" for path in paths]
    edits = [json.loads(line) for line in perth.run_command("run", "finn", "unsaved").stdout.splitlines()]
    assert sorted(edit["path"] for edit in edits) == sorted(paths)
    for edit in edits:
        assert perth.run_command("run", "finn", "unsaved", "export", edit["id"], "-").stdout == f"later{edit['path']}"
    perth.run_command("run", "finn", "unsaved", "discard", edits[0]["id"])


@pytest.mark.parametrize("process", ["the mount of eva", "the peer of eva", "smbd"], ids=["mount", "peer", "smbd"])
def test_killed_process_is_started_again(
    perth: Gateway, eva: SmbClient, gus: SmbClient, job: str, process: str
) -> None:
    watch, process_id = DirectoryWatch(eva, job), perth.find_process_id(process)
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: perth.find_process_id(process) != process_id, f"{process} is started again", TIMEOUT_SECONDS)
    perth.wait_until_ready()
    if process == "the peer of eva":
        wait_until(
            lambda: watch.poll_changes() is not None and watch.must_list_again,
            "a full listing is requested",
            TIMEOUT_SECONDS,
        )
    elif process == "the mount of eva":
        wait_until(lambda: not eva.connection.transport.connected, "the old connection has ended", TIMEOUT_SECONDS)
    client = perth.connect_user("eva")
    watch = DirectoryWatch(client, job)
    gus.write_file(f"{job}/plan.dwg", b"first")
    wait_until(
        lambda: any(name == "plan.dwg" for _, name in watch.poll_changes()), "a notification arrives", TIMEOUT_SECONDS
    )
    client.write_file(f"{job}/plan.dwg", b"second")
    client.disconnect()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_open_file_outlasts_the_gateway(
    drive: Drive, perth: Gateway, eva: SmbClient, job: str, signal_number: int
) -> None:
    eva.open_handle(f"{job}/open.txt", WRITE, CREATE).write(b"still open")
    process_ids = [perth.find_process_id(process) for process in ("the mount of eva", "the peer of eva", "smbd")]
    perth.process.send_signal(signal_number)
    perth.process.wait(TIMEOUT_SECONDS)
    wait_until(lambda: not any(map(is_running, process_ids)), "its processes have exited", TIMEOUT_SECONDS)
    assert not is_mounted(perth.directory / "users/eva/drive")
    assert drive.ana.read_file(f"{job}/open.txt") == "still open"
    perth.start_gateway()
    perth.wait_until_ready()


def is_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_open_gets_a_version_that_its_lookup_has_missed(
    gateways: list[Gateway], eva: SmbClient, gus: SmbClient, job: str
) -> None:
    # The mount answers lookups from the listing of a directory of this size.
    paths = [f"{job}/{index}" for index in range(256)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: (gateways[0].directory / "users/eva/drive" / path).write_text("old"), paths))
        wait_until(
            lambda: gus.list_names("") and len(gus.list_names(job)) == len(paths),
            "all files are listed",
            TIMEOUT_SECONDS,
        )
        peer_id = gateways[1].find_process_id("the peer of gus")
        os.kill(peer_id, signal.SIGSTOP)
        try:
            eva.write_file(paths[0], b"new")
            opening = pool.submit(gus.open_handle, paths[0], READ | WRITE)
            assert not wait([opening], timeout=0.5).done
        finally:
            os.kill(peer_id, signal.SIGCONT)
        assert opening.result().read(0, 3) == b"new"
