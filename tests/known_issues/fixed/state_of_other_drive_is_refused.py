"""A trial drive is founded from public keys, and then a second drive from the same keys. One server keeps the trial's `state/`.

Expected: `serve` refuses it with an error that names the cause, keeps its content, and works once it is moved away.
"""

import shutil
import signal

from operator_harness import require_true, run_case, wait_until


def read_packs(state_path):
    return {path.name: path.read_bytes() for path in (state_path / "chunks").rglob("*") if path.is_file()}


def check_case(drive):
    drive.provision_fleet(drive_settings="shard_count = 4")
    shutil.rmtree(drive.root / "p")
    peers, fleet_path, laptop = drive.servers + drive.laptops, drive.root / "fleet.toml", drive.laptops[0]
    for peer in peers:
        name_line, key = f'name = "{peer.name}"', peer.run_cli("keygen").stdout.strip()
        fleet_path.write_text(fleet_path.read_text().replace(name_line, f'{name_line}\npublic_key = "{key}"'))

    def found_drive(name):
        """Stops the peers, renames each `state/` to `state-before-NAME`, and gives them a new drive."""
        require_true(drive.run_cli("cluster", "init", fleet_path, "--output", name).returncode == 0, "cluster init failed")
        for peer in peers:
            peer.stop_process(signal.SIGTERM)
            if (peer.directory / "state").exists():
                (peer.directory / "state").rename(peer.directory / f"state-before-{name}")
            for file_name in ("config.toml", "roster"):
                shutil.copy(drive.root / name / peer.name / file_name, peer.directory / file_name)

    found_drive("trial")
    drive.start_peers(peers)
    require_true(all(laptop.save_file(f"trial-{index}", b"data").is_success for index in range(10)), "a save failed")
    # The root directory's shard has 5 of the 6 servers as acceptors, so each of two servers is tried.
    for index, server in enumerate(drive.servers[:2]):
        found_drive(f"drive-{index}")
        state_path, trial_path = server.directory / "state", server.directory / "state-before-drive-0"
        shutil.copytree(trial_path, state_path)
        server.start_process()
        if not wait_until(lambda server=server: not server.is_running(), 60):
            return False, f"{server.name} runs with the trial's state"
        if "belongs to another drive" not in server.read_log_tail() or read_packs(state_path) != read_packs(trial_path):
            return False, f"the packs have changed, or the error is {server.read_log_tail()!r}"
        shutil.rmtree(state_path)
        drive.start_peers(peers)
        save, listing = laptop.save_file("new", b"data"), laptop.run_cli("ls", "--consistency", "latest")
        if not save.is_success or listing.stdout.split() != ["new"]:
            return False, f"the save gave {save}, and ls gave {listing.stdout + listing.stderr!r}"
    return True, "each server refused the state, and the new drive saves and lists"


run_case(check_case)
