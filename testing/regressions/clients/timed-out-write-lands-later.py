#!/usr/bin/python3
# id: clients-15
"""A write that timed out in a partition lands after a later write to the same page was acknowledged and flushed.

Four hosts in network namespaces lose the network for 31 s. No majority is left, so nothing is declared dead.
On the processor's host, programs overwrite files on mounts, and NBD clients overwrite volumes. All get
EIO after 30 s. After the partition each writes a third version of half of the pages and flushes, with success, and reads it back. Five
seconds later that version must still be there. CONTROL=1 sends nothing during the partition."""

import mmap
import os
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
import subprocess

import nbd
from harness import CONTROL, FATEWIRE, SetUpFailed, say, sh
from regressions.clients.area import main_with_rack

SHARES = {"a": "processors = 1", "b": "switches = 2, memory = 2, storage = 2", "c": None, "d": None}
PAGES, USERS = 16, 5
ns = lambda host: f"clients{os.getpid()}-{host}"
inside = lambda host, *argv: ["nsenter", f"--net=/run/netns/{ns(host)}", *argv]


def network(rack):
    lines = ["pipelines = 2"]
    sh("ip", "-n", ns("hub"), "link", "add", "hub", "up", "type", "bridge")
    for n, (host, share) in enumerate(SHARES.items()):
        sh(
            "ip",
            "-n",
            ns("hub"),
            "link",
            "add",
            f"to-{host}",
            "type",
            "veth",
            "peer",
            "name",
            "wire",
            "netns",
            ns(host),
        )
        sh("ip", "-n", ns("hub"), "link", "set", f"to-{host}", "up", "master", "hub")
        for command in ("link set lo up", f"addr add 192.0.2.{n + 1}/24 dev wire", "link set wire up"):
            sh("ip", "-n", ns(host), *command.split())
        lines += (
            [f"[hosts.{host}]", f'address = "192.0.2.{n + 1}"']
            + [f'controllers = ["ctl{n - 1}"]'] * (n > 0)
            + [f"racks.0 = {{ {share} }}"] * bool(share)
        )
    Path("topology.toml").write_text("\n".join(lines))
    rack.fw("credentials", "--topology", "topology.toml")
    starts = [
        subprocess.Popen(
            inside(
                host,
                FATEWIRE,
                "--dir",
                f"{rack.dir}/{host}",
                "up",
                "--detach",
                "--topology",
                "topology.toml",
                "--host",
                host,
            ),
            stdout=subprocess.DEVNULL,
        )
        for host in SHARES
    ]
    if any(start.wait(60) for start in starts):
        raise SetUpFailed("a host did not come up")


def file_user(rack, fw, name):
    fw("volume", "mount", name, rack.path(name), "--name", name)
    fd = os.open(f"{name}/file", os.O_CREAT | os.O_RDWR | os.O_DIRECT)

    def put(letter, first):
        buffer = mmap.mmap(-1, (PAGES - first) * 4096)
        buffer.write(letter * len(buffer))
        assert os.pwrite(fd, buffer, first * 4096) == len(buffer)
        os.fdatasync(fd)

    def get():
        buffer = mmap.mmap(-1, PAGES * 4096)
        os.preadv(fd, [buffer], 0)
        return buffer[::4096].decode()

    return put, get


def disk_user(rack, fw, name):
    disk = nbd.NBD()
    disk.connect_uri(fw("export", name, "--name", name).strip())

    def put(letter, first):
        disk.pwrite(letter * (PAGES - first) * 4096, first * 4096)
        disk.flush()

    return put, lambda: disk.pread(PAGES * 4096, 0)[::4096].decode()


def play(rack):
    network(rack)
    fw = lambda *argv, **more: sh(*inside("a", FATEWIRE, "--dir", f"{rack.dir}/a", *argv), **more).stdout
    users = {}
    for n in range(USERS):
        for name, make in ((f"mount{n}", file_user), (f"nbd{n}", disk_user)):
            fw("volume", "create", name, "--size", "32MiB")
            users[name] = (n / USERS, *make(rack, fw, name))
            users[name][1](b"1", 0)
        sh("sync", "--file-system", f"mount{n}")
    time.sleep(7)
    healed, faults, refused = threading.Event(), [], []

    def use(name, delay, put, get):
        time.sleep(delay)  # TCP resends once a second, so the users are spread over one.
        try:
            CONTROL or put(b"2", 0)
        except (OSError, nbd.Error):
            pass
        healed.wait()
        try:
            put(b"3", PAGES // 2)
            first = get()
            time.sleep(5)
            later = get()
            print(
                f"{name}: after version 3 was flushed the pages held {first}, and later {later}\n", end="", flush=True
            )
            if later[PAGES // 2 :].strip("3"):
                faults.append(name)
        except (OSError, nbd.Error):
            refused.append(name)

    for host in SHARES:
        sh(
            *inside(
                host,
                "nft",
                'table ip cut { chain incoming { type filter hook input priority 0; iifname "wire" drop; }; }',
            )
        )
    threads = [threading.Thread(target=use, args=(name, *user), daemon=True) for name, user in users.items()]
    for thread in threads:
        thread.start()
    time.sleep(31.5)
    for host in SHARES:
        sh(*inside(host, "nft", "flush ruleset"))
        if host == "b":  # The majority returns last. Otherwise it often declares the processor dead at once.
            healed.set()
            time.sleep(3)
    for thread in threads:
        thread.join(60)
    say("declarations:", [line for line in fw("events").splitlines() if "declared" in line], "refused:", refused)
    if faults:
        return True, f"flushed pages went back to an older version on {sorted(faults)}"
    if len(refused) == len(users):
        raise SetUpFailed("the processor blade did not survive the partition")
    return False, f"version 3 stayed on {len(users) - len(refused)} of {len(users)}, and {len(refused)} got errors"


def body(rack):
    try:
        for host in ("hub", *SHARES):
            sh("ip", "netns", "add", ns(host))
        return play(rack)
    finally:
        for host in ("hub", *SHARES):
            sh("ip", "netns", "delete", ns(host), check=False)


main_with_rack(body)
