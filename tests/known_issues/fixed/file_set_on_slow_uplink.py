"""A file set of 64 small files is saved on a very slow uplink.

Trigger: the laptop's uplink has 0.1 Mbit/s, and it saves 64 files of 1,000 bytes with `put --atomic`.
Expected: the set is saved within 200 s. With --control the rate is 50 Mbit/s.
"""

import os
import re
import subprocess

from api_harness import require_network_namespace
from cli_harness import BINARY, IS_CONTROL, run_case


def limit_uplink(user, rate):
    require_network_namespace()
    port = re.search(r'listen = "127.0.0.1:(\d+)', (user.data_directory / "config.toml").read_text())[1]
    for command in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate}",
        "qdisc add dev lo parent 1:1 bfifo limit 64000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True, capture_output=True)


def check_case(drive):
    ana, names = drive.ana, [f"f{index}" for index in range(64)]
    for name in names:
        (ana.home / name).write_bytes(os.urandom(1000))
    limit_uplink(ana, "50mbit" if IS_CONTROL else "100kbit")
    result = ana.run_program("timeout", "200", BINARY, "put", "--atomic", *names, "job/")
    return result.returncode == 0, f"exit code {result.returncode}: {result.stderr.strip()}"


run_case(check_case, timeout_seconds=250)
