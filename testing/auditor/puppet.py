"""Runs under `fatewire run`, and does to its mapped files what each line of stdin says, as `puppet.rs` does."""

import ctypes
import os
import sys

PAGE = 4096
PUNCH_HOLE = 3


def obey(file: int, verb: str, offset: int, data: bytes) -> bytes:
    if verb == "read":
        return os.pread(file, PAGE, offset)
    if verb == "write":
        os.pwrite(file, data, offset)
    elif verb == "flush":
        os.fsync(file)
    elif ctypes.CDLL(None).fallocate(file, PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(PAGE)):
        raise OSError("not trimmed")
    return b""


def main() -> None:
    files = {name: os.open(path, os.O_RDWR) for name, path in (it.split(":") for it in sys.argv[1:])}
    print("ok", flush=True)
    for line in sys.stdin:
        verb, name, page, data = line.rstrip("\n").split(" ")
        try:
            print("ok", obey(files[name], verb, int(page) * PAGE, bytes.fromhex(data)).hex(), flush=True)
        except OSError as error:
            print("error", error, flush=True)


if __name__ == "__main__":
    main()
