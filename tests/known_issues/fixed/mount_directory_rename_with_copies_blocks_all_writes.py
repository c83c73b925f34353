"""`rm -r job; mv new job` saves its conflict copies one at a time, and every other write on the mount waits for it.

Trigger: with a round trip of 60 ms, Ana has read 40 generated files. Ben generates them again, and then Ana does.
Expected: an unrelated write during `mv` ends within 5 s. With --control Ben generates nothing.
It creates a TUN device, so run it under `unshare --net --mount` with the loopback up.
"""

import collections
import fcntl
import itertools
import os
import re
import select
import struct
import subprocess
import time

from cli_harness import IS_CONTROL, Drive, run_case
from client_support import start_mount

FILE_COUNT = 40
ONE_WAY_DELAY_SECONDS = 0.03
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def start_packet_reflector():
    """Returns each IPv4 packet for 10.9.0.0/24 with its addresses exchanged, after the delay."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
    subprocess.run("ip addr add 10.9.0.1/24 dev tun0; ip link set tun0 up txqueuelen 10000", shell=True, check=True)
    parent_id, packets = os.getpid(), collections.deque()
    if os.fork():
        return
    while os.getppid() == parent_id:
        if select.select([descriptor], [], [], max(0, packets[0][0] - time.monotonic()) if packets else 0.5)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4:
                reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                packets.append((time.monotonic() + ONE_WAY_DELAY_SECONDS, reflected))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])
    os._exit(0)


def restart_with_delay(drive: Drive):
    """Replaces the fleet with one whose peers advertise addresses behind the reflector."""
    for name in (peer_names := list(drive.peers)):
        drive.stop_peer(name)
    fleet_path, host_numbers = drive.directory / "fleet.toml", itertools.count(2)

    def format_addresses(match):
        return f'listen = "10.9.0.1:{match[1]}"\nadvertise = "10.9.0.{next(host_numbers)}:{match[1]}"'

    fleet_path.write_text(re.sub(r'listen = "127.0.0.1:(\d+)"', format_addresses, fleet_path.read_text()))
    (drive.directory / "peers").rename(drive.directory / "first-peers")
    drive.ana.run_cli("cluster", "init", fleet_path, "-o", drive.directory / "peers", check=True)
    for name in peer_names:
        drive.start_peer(name)
    for name in peer_names:
        drive.wait_for_peer(name)


def check_case(drive):
    restart_with_delay(drive)
    ana, ben = drive.ana, drive.ben
    start_mount(ana)
    (ben.home / "job").mkdir()
    for generation in range(1 if IS_CONTROL else 2):
        for index in range(FILE_COUNT):
            (ben.home / "job" / str(index)).write_bytes(os.urandom(2000))
        ben.run_cli("put", "-r", "job", "job", check=True)
        time.sleep(3)
        if generation == 0:
            ana.run_program("bash", "-ec", "ls drive/job/* | xargs -P8 -n5 cksum", check=True)
    generate = "mkdir new; ls job | xargs -P8 -I@ sh -c 'head -c 2000 /dev/urandom > new/@'; rm -r job"
    ana.run_program("bash", "-ec", f"cd drive; {generate}", check=True)
    move = ana.start_program("mv", "drive/new", "drive/job")
    time.sleep(0.3)
    start_time = time.monotonic()
    ana.run_program("bash", "-ec", "echo x > drive/unrelated", check=True)
    write_seconds = time.monotonic() - start_time
    if move.wait():
        raise subprocess.CalledProcessError(move.returncode, "mv")
    return write_seconds < 5, f"an unrelated write took {write_seconds:.1f} s; {len(ana.list_names('job'))} files"


start_packet_reflector()
run_case(check_case)
