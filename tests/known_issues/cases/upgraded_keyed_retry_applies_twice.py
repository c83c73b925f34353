"""The retry of a keyed write that an earlier release has saved applies again, below a much-replaced directory.

Trigger: in the fixture, 0.1.0 has appended to `staging/log` with the key `key-N` and then renamed `staging`, for N from 0 to 9.
After the upgrade, a client repeats the call with `key-5`.
Expected: no file is created. With --control it repeats the last call.
"""

from api_harness import IS_CONTROL, UnixConnection, read_response, wait_until
from upgrade_harness import run_case

SERVERS = [f"{site}-{index}" for site in ("perth", "kiruna", "calama") for index in (1, 2)]


def check_case(drive):
    for server in SERVERS:
        drive.start_peer(server)
    for server in SERVERS:
        wait_until(lambda: drive.run_cli(server, "status").returncode == 0, f"{server} is ready", 120)
    connection = UnixConnection(drive.directory / SERVERS[0] / "api.sock", 60)
    connection.request("POST", "/v1/files/staging/log", "line", {"Idempotency-Key": f"key-{9 if IS_CONTROL else 5}"})
    response = read_response(connection).require_success()
    is_created = drive.run_cli(SERVERS[0], "cat", "--consistency", "latest", "staging/log").returncode == 0
    return not is_created, f"the retry got {response}; staging/log exists: {is_created}"


run_case(check_case, "release-0.1.0-keyed-writes.tar.xz")
