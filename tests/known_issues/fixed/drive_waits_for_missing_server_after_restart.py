"""After all servers restart with one missing, the drive goes on without that server when the repair delay ends.

Trigger: all 8 servers are killed and 7 start again. Each of 4 servers is the missing one in turn.
Expected: each time, a file in each of 16 directories is readable, with a repair delay of 5 s. With --control all 8 start.
"""

from concurrent.futures import ThreadPoolExecutor

from api_harness import IS_CONTROL, build_server_specs, holds_within, run_case

PATHS = [f"job{index}/plan.txt" for index in range(16)]


def check_case(drive):
    reader = drive.servers[-1]
    for path in PATHS:
        reader.put_file(path, b"plan").require_success()

    def read_files():
        with ThreadPoolExecutor(len(PATHS)) as executor:
            return list(executor.map(lambda path: reader.read_file(path, timeout_ms=2000), PATHS))

    for missing_server in drive.servers[:4]:
        for server in drive.servers:
            server.process.kill()
        for server in drive.servers:
            server.kill_process()
            if IS_CONTROL or server is not missing_server:
                server.start_process()
        if not holds_within(lambda: all(response.is_success for response in read_files()), 90):
            failures = [response for response in read_files() if not response.is_success]
            return False, f"without {missing_server.name}, {len(failures)} files are unreadable: {failures[:1]}"
        if not IS_CONTROL:
            missing_server.start_process()
        for server in drive.servers:
            server.wait_until_ready()
    return True, "files were readable after each restart"


run_case(check_case, 280, specs=build_server_specs(perth=3, kiruna=3, calama=2), fleet_settings='repair_delay = "5s"')
