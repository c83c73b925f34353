"""Single SMB requests, as a Windows program causes them."""

import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from smbprotocol.change_notify import FileSystemWatcher
from smbprotocol.connection import Connection
from smbprotocol.exceptions import SMBResponseException
from smbprotocol.file_info import FileBasicInformation, FileInformationClass, FileRenameInformation
from smbprotocol.open import (
    CreateDisposition,
    CreateOptions,
    ImpersonationLevel,
    Open,
    SMB2LockElement,
    SMB2SetInfoRequest,
)
from smbprotocol.session import Session
from smbprotocol.tree import TreeConnect

READ, WRITE, DELETE, WRITE_ATTRIBUTES = 0x80000000, 0x40000000, 0x10000, 0x100
SHARE_NONE, SHARE_READ, SHARE_ALL = 0, 1, 7
OPEN, CREATE, OVERWRITE = (
    CreateDisposition.FILE_OPEN,
    CreateDisposition.FILE_CREATE,
    CreateDisposition.FILE_OVERWRITE_IF,
)
DIRECTORY, DELETE_ON_CLOSE = CreateOptions.FILE_DIRECTORY_FILE, CreateOptions.FILE_DELETE_ON_CLOSE
SHARED_LOCK, EXCLUSIVE_LOCK, UNLOCK = 0x11, 0x12, 0x04
READ_ONLY, HIDDEN, ARCHIVE = 0x1, 0x2, 0x20
SUCCESS, SHARING_VIOLATION, LOCK_NOT_GRANTED, ACCESS_DENIED = 0, 0xC0000043, 0xC0000055, 0xC0000022
NAME_NOT_FOUND, DISK_FULL, LOGON_FAILURE, WRITE_PROTECTED = 0xC0000034, 0xC000007F, 0xC000006D, 0xC00000A2
NAME_COLLISION = 0xC0000035
# File names, directory names, attributes, sizes and times of the last write.
EXPLORER_FILTER = 0x1F
REQUEST_BYTES = 1 << 16


def get_status(operation: Callable[[], object]) -> int:
    """Returns the NT status with which `operation` ends."""
    try:
        operation()
    except SMBResponseException as error:
        return int(error.status)
    return SUCCESS


def write_content(handle: Open, content: bytes) -> None:
    for offset in range(0, len(content), REQUEST_BYTES):
        handle.write(content[offset : offset + REQUEST_BYTES], offset)


def read_content(handle: Open) -> bytes:
    return b"".join(handle.read(offset, REQUEST_BYTES) for offset in range(0, handle.end_of_file, REQUEST_BYTES))


def lock_range(handle: Open, flags: int, offset: int = 0, length: int = 1) -> None:
    element = SMB2LockElement()
    element["offset"], element["length"], element["flags"] = offset, length, flags
    handle.lock([element])


def set_information(handle: Open, information: FileBasicInformation | FileRenameInformation) -> None:
    request = SMB2SetInfoRequest()
    request["info_type"], request["file_info_class"] = information.INFO_TYPE, information.INFO_CLASS
    request["file_id"], request["buffer"] = handle.file_id, information
    tree = handle.tree_connect
    handle.connection.receive(handle.connection.send(request, tree.session.session_id, tree.tree_connect_id))


class SmbClient:
    """One connection of one user to the share."""

    def __init__(self, port: int, login: str, password: str) -> None:
        self.connection = Connection(uuid.uuid4(), "127.0.0.1", port)
        self.connection.connect()
        try:
            session = Session(self.connection, login, password, auth_protocol="ntlm")
            session.connect()
            self.tree = TreeConnect(session, r"\\127.0.0.1\drive")
            self.tree.connect()
        except SMBResponseException:
            self.disconnect()
            raise

    def disconnect(self) -> None:
        self.connection.disconnect(close=False)

    def open_handle(
        self,
        path: str,
        access: int = READ,
        disposition: int = OPEN,
        share: int = SHARE_ALL,
        options: int = 0,
        oplock: int = 0,
    ) -> Open:
        handle = Open(self.tree, path.replace("/", "\\"))
        handle.create(ImpersonationLevel.Impersonation, access, 0, share, disposition, options, oplock_level=oplock)
        return handle

    @contextmanager
    def open_file(
        self, path: str, access: int = READ, disposition: int = OPEN, share: int = SHARE_ALL, options: int = 0
    ) -> Iterator[Open]:
        handle = self.open_handle(path, access, disposition, share, options)
        try:
            yield handle
        finally:
            handle.close()

    def try_open(self, path: str, access: int = READ, disposition: int = OPEN) -> int:
        return get_status(lambda: self.open_handle(path, access, disposition).close())

    def write_file(self, path: str, content: bytes, disposition: int = OVERWRITE) -> None:
        with self.open_file(path, READ | WRITE, disposition) as handle:
            write_content(handle, content)

    def read_file(self, path: str) -> bytes:
        with self.open_file(path) as handle:
            return read_content(handle)

    def find_content(self, path: str) -> bytes | None:
        return self.read_file(path) if self.try_open(path) == SUCCESS else None

    def create_directory(self, path: str) -> None:
        self.open_handle(path, READ, CREATE, options=DIRECTORY).close()

    def delete_file(self, path: str) -> None:
        self.open_handle(path, DELETE, options=DELETE_ON_CLOSE).close()

    def rename_file(self, path: str, new_path: str, may_replace: bool = False) -> None:
        information = FileRenameInformation()
        information["replace_if_exists"] = may_replace
        information["file_name"] = new_path.replace("/", "\\")
        with self.open_file(path, DELETE) as handle:
            set_information(handle, information)

    def set_attributes(self, path: str, attributes: int, creation_time: int = 0) -> None:
        information = FileBasicInformation()
        information["file_attributes"], information["creation_time"] = attributes, creation_time
        with self.open_file(path, WRITE_ATTRIBUTES) as handle:
            set_information(handle, information)

    def list_names(self, path: str) -> list[str]:
        with self.open_file(path, options=DIRECTORY) as handle:
            entries = handle.query_directory("*", FileInformationClass.FILE_NAMES_INFORMATION)
        return sorted({entry["file_name"].get_value().decode("utf-16-le") for entry in entries} - {".", ".."})


class DirectoryWatch:
    """Collects the change notifications of an open directory, as Explorer does."""

    def __init__(self, client: SmbClient, path: str, is_recursive: bool = False) -> None:
        self.handle, self.flags = client.open_handle(path, options=DIRECTORY), int(is_recursive)
        self.changes: list[tuple[int, str]] = []
        self.must_list_again = False
        self.send_request()
        # Samba has handled the request once it answers a later one.
        client.connection.echo(sid=client.tree.session.session_id)

    def send_request(self) -> None:
        self.watcher = FileSystemWatcher(self.handle)
        self.watcher.start(EXPLORER_FILTER, self.flags)

    def poll_changes(self) -> list[tuple[int, str]]:
        """Returns the action and the name of each change so far."""
        if self.watcher.response_event.is_set():
            changes = self.watcher.result
            self.must_list_again |= not changes
            self.changes += [
                (change["action"].get_value(), change["file_name"].get_value()) for change in changes or []
            ]
            self.send_request()
        return self.changes
