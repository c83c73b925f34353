"""Runs the scripts that show bugs. Those in `cases` show open ones, which README.md describes, and those in `fixed` must pass.

Each script starts its own drive from $MESHDRIVE_BIN, and needs root. Most take --control, which leaves the trigger out.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from fixtures.case_runner import BUG_EXIT_CODE

SUITE_DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 300


def parametrize_scripts(directory_name):
    scripts = sorted((SUITE_DIRECTORY / directory_name).glob("*.py"))
    return pytest.mark.parametrize("script", scripts, ids=lambda path: path.stem)


def run_script(script: Path) -> int:
    # The end of the process namespace also ends every peer that the script has started.
    isolation = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The namespace's copy of another test's FUSE mount would keep that mount's process running after its unmount.
    detach_mounts = "umount --all --lazy --no-canonicalize --types fuse,fuse.meshdrive"
    prepare_namespace = ["sh", "-c", f'{detach_mounts}; ip link set lo up && "$@"', "sh"]
    timeout = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS)]
    environment = os.environ | {"PYTHONPATH": str(SUITE_DIRECTORY / "fixtures")}
    command = [*isolation, *prepare_namespace, *timeout, sys.executable, "-B", script]
    return subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, check=False).returncode


@parametrize_scripts("cases")
def test_known_issue(script: Path) -> None:
    """A script may pass, since some bugs depend on timing. It must not crash or time out."""
    exit_code = run_script(script)
    if exit_code == BUG_EXIT_CODE:
        pytest.xfail("a known issue")
    assert exit_code == 0


@parametrize_scripts("fixed")
def test_fixed_issue(script: Path) -> None:
    assert run_script(script) == 0
