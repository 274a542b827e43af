#!/usr/bin/python3
# id: volumes-3
# variants: MODE=tcp
"""One export serves a volume and a region. The volume's blades are down. Writes to the healthy region then stall for 30 s.

A client of the volume hangs up with one read unanswered. With MODE=tcp it stays connected, and only keeps writing.
CONTROL=1 has the same outage, and a client that waits for its one read."""

import os
import socket
import sys
import threading
import time

import nbd

sys.dont_write_bytecode = True
from harness import CONTROL, MIB
from regressions.clients.area import main_with_rack

TCP = os.environ.get("MODE") == "tcp"


def keep_writing(client):
    data = nbd.Buffer.from_bytearray(bytearray(b"x" * 4 * MIB))
    try:
        while True:
            while client.aio_in_flight() < 64:
                client.aio_pwrite(data, 0)
            client.poll(100)
    except nbd.Error:
        pass


def body(rack):
    rack.up()
    rack.fw("volume", "create", "disk", "--size", "64MiB")
    rack.fw("region", "create", "cache", "--size", "16MiB")
    disk, cache = nbd.NBD(), nbd.NBD()
    for client, uri in zip((disk, cache), rack.export("disk", "cache", *(["--listen", "127.0.0.1:0"] if TCP else []))):
        client.connect_uri(uri)
        client.pwrite(b"x" * 4096, 0)
    rack.crash("r0-disk0", "r0-disk1")
    if TCP and not CONTROL:
        threading.Thread(target=keep_writing, args=(disk,), daemon=True).start()
    else:
        disk.aio_pread(nbd.Buffer(4096), 0)
        disk.poll(200)
        if not CONTROL:
            socket.socket(fileno=os.dup(disk.aio_get_fd())).shutdown(socket.SHUT_RDWR)
    time.sleep(2)
    began, outcome = time.time(), "succeeded"
    try:
        cache.pwrite(b"y" * 4096, 0)
    except nbd.Error as error:
        outcome = f"failed ({error})"
    took = time.time() - began
    return took > 15 or outcome != "succeeded", f"a write to the healthy region {outcome} after {took:.1f} s"


main_with_rack(body)
