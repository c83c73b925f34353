"""Saves go on at one site when the only server of the second has been down for the repair delay.

Trigger: a drive has 5 servers at one site and 1 at another, and that one is killed.
Expected: a save succeeds, with a repair delay of 5 s. With --control a server of the first site is killed.
"""

import os

from api_harness import IS_CONTROL, build_server_specs, holds_within, run_case


def check_case(drive):
    writer, responses = drive.peers["perth-1"], []
    writer.put_file("job/first", os.urandom(100_000)).require_success()
    drive.peers["perth-5" if IS_CONTROL else "kiruna-1"].kill_process()

    def save_file():
        responses.append(writer.put_file(f"job/f{len(responses)}", os.urandom(100_000)))
        return responses[-1].is_success

    return holds_within(save_file, 90), f"the last of {len(responses)} saves: {responses[-1]}"


run_case(check_case, specs=build_server_specs(perth=5, kiruna=1), fleet_settings='repair_delay = "5s"')
