"""`GET /v1/replicas` shows a member only what that member may list. A writer's `put --force` needs it.

Expected: Ana gets the entries of an open directory, and none of a volume whose list lacks her.
"""

from api_harness import DEFAULT_LAPTOPS, Drive, PeerSpec, build_server_specs, run_case

ADMIN_LAPTOP = PeerSpec("ops-laptop", "ops", "perth", "laptop")


def check_listings(drive: Drive) -> tuple[bool, str]:
    admin, ana = drive.peers[ADMIN_LAPTOP.name], drive.peers["ana-laptop"]
    admin.run_cli("volume", "create", "payroll", "--access", "ops:write", "--timeout", "60s", check=True)
    admin.put_file("payroll/salaries", b"secret").require_success()
    ana.put_file("job/plan", b"plan").require_success()
    entries = ana.send_request("GET", "/v1/replicas/job").require_success().json["entries"]
    refusal = ana.send_request("GET", "/v1/replicas/payroll")
    is_correct = [entry["name"] for entry in entries] == ["plan"] and refusal.status in (403, 404)
    return is_correct, f"job has {entries}, and payroll returns {refusal}"


run_case(check_listings, specs=[*build_server_specs(perth=3, kiruna=3), *DEFAULT_LAPTOPS, ADMIN_LAPTOP])
