"""Runs a script for each open bug. All are expected to fail, and one that passes fails nothing, since some depend on timing.

Each script starts its own drive from $MESHDRIVE_BIN, and exits with 0 only for the right result. It needs root. Most take
--control, which leaves the trigger out. The README describes the bugs.
"""

import subprocess
import sys
from pathlib import Path

import pytest

CASE_DIRECTORY = Path(__file__).parent / "cases"
SCRIPTS = sorted(CASE_DIRECTORY.glob("*.py"))
TIMEOUT_SECONDS = 300


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=False)
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_known_issue(script: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(CASE_DIRECTORY.parent / "fixtures"))
    # The end of the process namespace also ends every peer that the script has started.
    isolation = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    enable_loopback = ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
    timeout = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS)]
    result = subprocess.run(
        [*isolation, *enable_loopback, *timeout, sys.executable, "-B", script], stdin=subprocess.DEVNULL, check=False
    )
    assert result.returncode == 0
