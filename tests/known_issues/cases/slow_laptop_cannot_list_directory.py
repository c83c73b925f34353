"""A connected laptop with a slow link shows an old listing of a large directory, or fails to list it.

Trigger: the laptop's downlink has 256 kbit/s, and a colleague saves 300 files in one directory.
Expected: from 6 s after the saves, each `ls` lists all files. With --control the rate is 8 Mbit/s.
"""

import re
import subprocess
import time

from api_harness import require_network_namespace
from cli_harness import IS_CONTROL, run_case

FILE_COUNT = 301


def limit_downlink(user, rate):
    require_network_namespace()
    port = re.search(r'listen = "127.0.0.1:(\d+)', (user.data_directory / "config.toml").read_text())[1]
    for command in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate}",
        "qdisc add dev lo parent 1:1 bfifo limit 64000",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True, capture_output=True)


def check_listing(drive):
    ana, ben = drive.ana, drive.ben
    ben.save_file("job/first", "1")
    ana.run_cli("ls", "job", check=True)
    (ben.home / "job").mkdir()
    for index in range(FILE_COUNT - 1):
        (ben.home / f"job/f{index}").write_text(str(index))
    limit_downlink(ana, "8mbit" if IS_CONTROL else "256kbit")
    ben.run_cli("put", "-r", "job", check=True)
    saved_time, results = time.monotonic(), []
    time.sleep(2)
    for options in ([], [], [], [], ["--timeout", "60s"]):
        time.sleep(4)
        age_seconds = round(time.monotonic() - saved_time)
        result = ana.run_cli(*options, "ls", "job")
        results.append((age_seconds, result.returncode, len(result.stdout.split())))
    is_correct = all(result[1:] == (0, FILE_COUNT) for result in results)
    return is_correct, f"(seconds after the saves, exit code, file count), the last with --timeout 60s: {results}"


run_case(check_listing, timeout_seconds=150)
