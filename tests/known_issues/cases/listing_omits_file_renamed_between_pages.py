"""A file that is renamed between two pages of a listing is in both or in neither.

Trigger: a colleague renames every file after the first page was read.
Expected: the pages have each file once, or the listing fails. With --control the renames precede the listing.
"""

from api_harness import IS_CONTROL, build_target, run_case

FILE_COUNT = 20


def check_case(drive):
    ana, ben = drive.peers["ana-laptop"], drive.peers["ben-laptop"]

    def rename_files():
        for index in range(FILE_COUNT):
            ben.move_entry(f"job/old-{index}", f"job/new-{index}").require_success()

    def read_page(cursor):
        return ana.send_request("GET", build_target("dirs", "job", consistency="latest", limit=10, cursor=cursor))

    for index in range(FILE_COUNT):
        ben.put_file(f"job/old-{index}", b"content").require_success()
    if IS_CONTROL:
        rename_files()
    page = read_page(None).require_success()
    entries = page.json["entries"]
    if not IS_CONTROL:
        rename_files()
    while page.json["next_cursor"]:
        page = read_page(page.json["next_cursor"])
        if not page.is_success:
            return True, f"the listing failed with {page}"
        entries += page.json["entries"]
    indexes = sorted(int(entry["name"].split("-")[1]) for entry in entries)
    return indexes == list(range(FILE_COUNT)), f"the pages have the files {indexes}"


run_case(check_case)
