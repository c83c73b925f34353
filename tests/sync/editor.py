"""Changes a file as Windows programs do. Usage: editor.py COMMAND PATH [ARGUMENT]"""

import json
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

SHARING_TIMEOUT_SECONDS = 30


def retry_sharing_violations(operation: Callable[[], object]) -> None:
    """Repeats operation while another process has its file open, as the Retry button of Explorer does."""
    deadline = time.monotonic() + SHARING_TIMEOUT_SECONDS
    while True:
        try:
            operation()
        except PermissionError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
        else:
            return


def append_line(path: Path, token: str) -> None:
    with path.open("a") as file:
        print(token, file=file)


def append_line_slowly(path: Path, token: str) -> None:
    with path.open("a") as file:
        print("begin", end=" ", file=file, flush=True)
        time.sleep(0.4)
        print(token, file=file)


def rewrite_file(path: Path, token: str) -> None:
    with path.open("r+b") as file:
        content = file.read()
        file.seek(0)
        file.truncate()
        file.write(content + f"{token}\r\n".encode())


def save_by_rename(path: Path, token: str) -> None:
    temporary_path = path.with_suffix(".tmp")
    retry_sharing_violations(lambda: temporary_path.write_text(f"{path.read_text()}{token}\n"))
    retry_sharing_violations(lambda: temporary_path.replace(path))


def add_feature(path: Path, feature: str) -> None:
    import fiona  # type: ignore[import-not-found]  # Loading GDAL takes a second.

    with fiona.open(path, "a") as layer:
        layer.write(fiona.Feature.from_dict(json.loads(feature)))


COMMANDS: dict[str, Callable[..., None]] = {
    "append": append_line,
    "append-slowly": append_line_slowly,
    "rewrite": rewrite_file,
    "save-by-rename": save_by_rename,
    "add-feature": add_feature,
    "rename": lambda path, new_path: retry_sharing_violations(lambda: os.rename(path, new_path)),
    "delete": lambda path: retry_sharing_violations(path.unlink),
}

COMMANDS[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:])
