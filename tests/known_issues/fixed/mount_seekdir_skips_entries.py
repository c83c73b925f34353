"""On the mount, `seekdir` to a position from `telldir` continues with other entries in a directory of several pages.

Trigger: a program reads 500 of 2,500 entries, calls `telldir`, reads to the end, calls `seekdir` and reads again.
Expected: both reads return the same entries. With --control the directory has 800 files, which are one page.
"""

import ctypes
import sys

from cli_harness import IS_CONTROL, Drive, run_case

FILE_COUNT = 800 if IS_CONTROL else 2500
# The offset of `d_name` in `struct dirent64`.
NAME_OFFSET = 19

libc = ctypes.CDLL(None, use_errno=True)
libc.opendir.restype = libc.readdir64.restype = ctypes.c_void_p
libc.telldir.restype = ctypes.c_long
libc.readdir64.argtypes = libc.telldir.argtypes = libc.closedir.argtypes = [ctypes.c_void_p]
libc.seekdir.argtypes = [ctypes.c_void_p, ctypes.c_long]


def read_names(stream: int, max_count: int = sys.maxsize) -> list[str]:
    names = []
    while len(names) < max_count and (entry := libc.readdir64(stream)):
        names.append(ctypes.string_at(entry + NAME_OFFSET).decode())
    return names


def check_seekdir(drive: Drive) -> tuple[bool, str]:
    ana, source_directory = drive.ana, drive.ana.home / "photos"
    source_directory.mkdir()
    for index in range(FILE_COUNT):
        (source_directory / f"photo-{index:05}").touch()
    ana.run_cli("put", "-r", "--timeout", "60s", source_directory, "photos", check=True)
    stream = libc.opendir(bytes(ana.start_mount() / "photos"))
    if not stream:
        raise OSError(ctypes.get_errno(), "opendir of photos failed")
    read_names(stream, 500)
    position = libc.telldir(stream)
    expected_names = read_names(stream)
    libc.seekdir(stream, position)
    names = read_names(stream)
    libc.closedir(stream)
    return names == expected_names, f"the entry after seekdir is {names[:1]}, expected {expected_names[:1]}"


run_case(check_seekdir, timeout_seconds=280)
