"""Samba's own tests of locks, share modes, renames, notifications and streams, with a local directory as the reference."""

import re

import pytest
from gateway_harness import Gateway, LocalShare, SmbServer

# The omitted tests of `smb2.notify` and `smb2.rename` count what arrives within a fixed time, or only measure speed.
TEST_NAMES = {
    "lock": ["smb2.lock"],
    "sharemode": ["smb2.sharemode"],
    "streams": ["smb2.streams"],
    "rename": [
        f"smb2.rename.{name}"
        for name in "simple no_sharing share_delete_and_delete_access no_share_delete_but_delete_access "
        "share_delete_no_delete_access msword rename_dir_openfile close-full-information".split()
    ],
    "notify": [
        f"smb2.notify.{name}" for name in "tdis tdis1 close logoff file tcp rmdir1 rmdir2 rmdir3 rmdir4".split()
    ],
}
# These need durable handles, a second login on an encrypted connection, or a stream module that renames open streams.
UNSUPPORTED_TESTS = {
    "lock": {"cancel-logoff", "replay_broken_windows", "replay_smb3_specification_durable"},
    "streams": {"rename", "rename2"},
}


def run_tests(server: SmbServer, login: str, test_names: list[str]) -> dict[str, str]:
    """Returns the result of each test."""
    output = server.run_tool("smbtorture", login, "//127.0.0.1/drive", *test_names).stdout
    print(output)
    return {name: result for result, name in re.findall(r"^(success|failure|error|skip): (\S+)", output, re.MULTILINE)}


@pytest.mark.parametrize("suite", TEST_NAMES)
def test_results_are_those_of_a_local_directory(gateways: list[Gateway], local_share: LocalShare, suite: str) -> None:
    expected_results = run_tests(local_share, "eva", TEST_NAMES[suite])
    assert len(expected_results) >= len(TEST_NAMES[suite])
    failed_tests = {name for name, result in expected_results.items() if result not in ("success", "skip")}
    assert failed_tests <= UNSUPPORTED_TESTS.get(suite, set())
    for gateway, login in zip(gateways, ["eva", "gus"]):
        assert run_tests(gateway, login, TEST_NAMES[suite]) == expected_results
