"""One drive for all tests of a process: eva and finn use the gateway at perth, and gus that at kiruna."""

from collections.abc import Iterator

import pytest
from cli_harness import Drive, wait_until
from gateway_harness import TIMEOUT_SECONDS, Gateway, LocalShare, start_gateways
from smb_client import SUCCESS, SmbClient


@pytest.fixture(scope="session")
def drive() -> Iterator[Drive]:
    drive = Drive()
    try:
        drive.start_fleet()
        yield drive
    finally:
        drive.stop_fleet()


@pytest.fixture(scope="session")
def gateways(drive: Drive) -> Iterator[list[Gateway]]:
    gateways = start_gateways(drive, {"perth": ["eva", "finn"], "kiruna": ["gus"]})
    yield gateways
    for gateway in gateways:
        print(gateway.log_path.read_text())
        gateway.stop_gateway()


@pytest.fixture(scope="session")
def perth(gateways: list[Gateway]) -> Gateway:
    return gateways[0]


@pytest.fixture(scope="session")
def local_share(perth: Gateway) -> LocalShare:
    return LocalShare(perth, "eva")


@pytest.fixture
def clients(gateways: list[Gateway]) -> Iterator[dict[str, SmbClient]]:
    clients = {login: gateways[index].connect_user(login) for index, login in [(0, "eva"), (0, "finn"), (1, "gus")]}
    yield clients
    for client in clients.values():
        client.disconnect()


@pytest.fixture
def eva(clients: dict[str, SmbClient]) -> SmbClient:
    return clients["eva"]


@pytest.fixture
def gus(clients: dict[str, SmbClient]) -> SmbClient:
    return clients["gus"]


@pytest.fixture(params=["finn", "gus"], ids=["same_site", "other_site"])
def colleague(request: pytest.FixtureRequest, clients: dict[str, SmbClient]) -> SmbClient:
    return clients[request.param]


@pytest.fixture
def job(request: pytest.FixtureRequest, clients: dict[str, SmbClient]) -> str:
    """Returns a new directory that every user sees."""
    path = str(request.node.name)
    clients["eva"].create_directory(path)
    wait_until(
        lambda: all(client.try_open(path) == SUCCESS for client in clients.values()), f"{path} exists", TIMEOUT_SECONDS
    )
    return path
