"""NBD clients, on libnbd. Only the distribution's Python has that, so the package does not import this module."""

import time
from collections.abc import Callable

import nbd


def connect(uri: str) -> nbd.NBD:
    disk = nbd.NBD()
    disk.connect_uri(uri)
    return disk


def timed(call: Callable[[], object]) -> tuple[float, str | None]:
    """The seconds that a blocking call took, and its error if it had one."""
    began = time.monotonic()
    try:
        call()
        return time.monotonic() - began, None
    except nbd.Error as error:
        return time.monotonic() - began, error.string


def answer(disk: nbd.NBD, start: Callable[[], int], seconds: float) -> bool | None:
    """Runs one asynchronous command. Gives True if it is acknowledged, False on an error, and None on no answer."""
    deadline = time.monotonic() + seconds
    try:
        cookie = start()
        while not disk.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return None
            disk.poll(50)
        return True
    except nbd.Error:
        return False


def read(disk: nbd.NBD, count: int, offset: int = 0, seconds: float = 5) -> bytes | None:
    """The bytes, or None after an error or no answer."""
    buffer = nbd.Buffer(count)
    return bytes(buffer.to_bytearray()) if answer(disk, lambda: disk.aio_pread(buffer, offset), seconds) else None


def write(disk: nbd.NBD, data: bytes, offset: int = 0, seconds: float = 5, flush: bool = False) -> bool | None:
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    written = answer(disk, lambda: disk.aio_pwrite(buffer, offset), seconds)
    return written and (not flush or answer(disk, disk.aio_flush, seconds))
