"""Gateways on loopback, and a Samba with the same settings on a local directory."""

import json
import os
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Any

from cli_harness import BINARY, Drive, allocate_ports, is_mounted, wait_until
from smb_client import SmbClient

TIMEOUT_SECONDS = 60


def is_listening(port: int, address: str = "127.0.0.1") -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((address, port)) == 0


class SmbServer:
    def __init__(self, directory: Path) -> None:
        self.directory, self.port = directory, allocate_ports(1)[0]
        self.passwords: dict[str, str] = {}

    def connect_user(self, login: str) -> SmbClient:
        return SmbClient(self.port, login, self.passwords[login])

    def run_tool(self, program: str, login: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Runs `smbclient` or `smbtorture`, with their state in this server's directory."""
        directory = self.directory.with_name(self.directory.name + "-client")
        directory.mkdir(exist_ok=True)
        keys = ["private dir", "lock directory", "state directory", "cache directory", "ncalrpc dir"]
        settings = [
            "interfaces = 127.0.0.1/8",
            "disable netbios = yes",
            f"smb ports = {self.port}",
            *(f"{key} = {directory}" for key in keys),
        ]
        (directory / "smb.conf").write_text("\n".join(["[global]", *settings, ""]))
        options = ["--configfile=smb.conf", f"--user={login}%{self.passwords[login]}"]
        command = [
            program,
            *options,
            *([f"--port={self.port}"] if program == "smbclient" else []),
            "--use-kerberos=off",
            *arguments,
        ]
        return subprocess.run(command, cwd=directory, capture_output=True, text=True, errors="replace", timeout=300)


class Gateway(SmbServer):
    def __init__(self, drive: Drive, site: str) -> None:
        super().__init__(drive.directory / site)
        self.drive, self.site = drive, site
        self.log_path = drive.directory / f"gateway-{site}.log"

    def run_command(self, *arguments: str, **options: Any) -> subprocess.CompletedProcess[str]:
        result: subprocess.CompletedProcess[str] = self.drive.ana.run_cli(
            "--json", "gateway", "--dir", self.directory, *arguments, **options
        )
        return result

    def issue_ticket(self, member: str, *arguments: str) -> str:
        return str(
            json.loads(self.drive.run_on_peer("perth-1", "--json", "invite", member, *arguments, check=True).stdout)[
                "ticket"
            ]
        )

    def try_add_user(self, ticket: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        address = f"127.0.0.1:{allocate_ports(1)[0]}"
        return self.run_command(
            "add-user", "-", "--site", self.site, "--peer-listen", address, *arguments, input=ticket
        )

    def add_user(self, member: str, *arguments: str, role: str = "writer") -> None:
        result = self.try_add_user(self.issue_ticket(member, "--unattended", "--role", role), *arguments)
        assert result.returncode == 0, result.stderr
        account = json.loads(result.stdout)
        self.passwords[account["login"]] = account["password"]
        self.drive.mount_points += [
            self.directory / "users" / account["login"] / name for name in ("drive", "snapshots")
        ]

    def get_user_statuses(self) -> dict[str, dict[str, Any]]:
        return {user["login"]: user for user in map(json.loads, self.run_command("status").stdout.splitlines())}

    def start_gateway(self) -> None:
        arguments = ["gateway", "--dir", self.directory, "serve", "--listen", "127.0.0.1", "--port", self.port]
        with open(self.log_path, "a") as log:
            self.process: subprocess.Popen[bytes] = self.drive.ana.start_program(
                BINARY, *arguments, stdout=log, stderr=log
            )

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            assert self.process.poll() is None, self.log_path.read_text()
            return is_listening(self.port) and self.run_command("status").returncode == 0

        wait_until(is_ready, f"the gateway at {self.site} is ready", TIMEOUT_SECONDS)

    def find_process_id(self, description: str) -> int:
        """Returns the process that the gateway has started last as `description`, such as "the mount of eva"."""
        lines = [line for line in self.log_path.read_text().splitlines() if line.startswith(f"started {description}")]
        return int(lines[-1].split()[-1])

    def stop_gateway(self) -> None:
        self.process.terminate()
        assert self.process.wait(TIMEOUT_SECONDS) == 0
        assert not is_listening(self.port)
        assert not any(is_mounted(user / "drive") for user in (self.directory / "users").iterdir())


class LocalShare(SmbServer):
    """Serves one local directory to the user `login`, with the configuration and the accounts of `gateway`."""

    def __init__(self, gateway: Gateway, login: str) -> None:
        super().__init__(gateway.directory.with_name("local"))
        self.passwords = gateway.passwords
        self.root, samba, source = (
            self.directory / "users" / login / "drive",
            self.directory / "samba",
            gateway.directory / "samba",
        )
        self.root.mkdir(parents=True)
        user_id = (gateway.directory / "users" / login / "peer").stat().st_uid
        os.chown(self.root, user_id, user_id)
        samba.mkdir()
        for name in ("passdb.tdb", "secrets.tdb"):
            shutil.copy(source / name, samba / name)
        configuration = (source / "smb.conf").read_text().replace(str(gateway.directory), str(self.directory))
        # A gateway shows this bit for every file.
        configuration += "force create mode = 0100\n"
        (samba / "smb.conf").write_text(configuration.replace(f"ports = {gateway.port}", f"ports = {self.port}"))
        variables = {
            "LD_PRELOAD": "libnss_wrapper.so",
            "NSS_WRAPPER_PASSWD": str(source / "passwd"),
            "NSS_WRAPPER_GROUP": str(source / "group"),
        }
        command = [
            "smbd",
            "--foreground",
            "--no-process-group",
            "--configfile",
            samba / "smb.conf",
            "--log-basename",
            samba,
        ]
        gateway.drive.start_process(command, env=os.environ | variables, stdin=subprocess.PIPE)
        wait_until(lambda: is_listening(self.port), "the local share listens", TIMEOUT_SECONDS)


def start_gateways(drive: Drive, members_by_site: dict[str, list[str]]) -> list[Gateway]:
    drive.directory.chmod(0o711)
    gateways = [Gateway(drive, site) for site in members_by_site]
    for gateway in gateways:
        for member in members_by_site[gateway.site]:
            gateway.add_user(member)
        gateway.start_gateway()
    for gateway in gateways:
        gateway.wait_until_ready()
    return gateways
