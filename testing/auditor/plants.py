"""Breaks promises on the running rack behind the record's back, to show that `audit-together.py` objects."""

import os
import signal
import threading
import time

from harness import MIB, children, inside, read_proc, sh, until
from harness.held import Held
from moves.servers import PORT

from .harms import Harms
from .nbd import Disk
from .together import BLADE_HOSTS, POOL, POOL_HOSTS, PROCESSORS

# Each planted fault, the check that must object to it, and words of that objection.
OBJECTIONS = [
    ("a region's page is trimmed unseen", "1", "dram"),
    ("a volume's page is trimmed unseen", "2", "volume"),
    ("a page is trimmed unseen", "3", "page"),
    ("a program is killed unseen", "7", "cost ['borrower1']"),
    ("a program puts back an old page", "8", "wrong page"),
    ("a pool is enlarged unseen, by the caps", "pool", "granted"),
    ("a pool is enlarged unseen, by the kernel", "pool", "in use"),
    ("a floor is lowered unseen, by the caps", "floors", "granted"),
    ("a floor is lowered unseen, by the kernel", "floors", "in use"),
    ("a second copy of a service runs", "once", "ran beside"),
    ("a program puts back an old count", "forward", "came after"),
    ("a sound blade is declared dead", "spared", "memdisk0"),
    ("a key of Redis is changed unseen", "forward", "key 0"),
    ("a client is paused when its notice is due", "4t", "after"),
    ("an export outside the domain is killed", "7", "and not just"),
    ("a majority passes for a minority", "6", "no majority"),
    ("a service is stopped unseen", "10", "keeper1"),
]


def plant(harms: Harms) -> None:
    load, rack = harms.load, harms.rack

    def meddle(sentinels: list[str]) -> None:
        Held((rack.task(sentinels[1]) or {})["pid"]).send(signal.SIGKILL)
        watchers = [Held(it) for it in children(os.getpid()) if "watcher.py" in read_proc(it, "cmdline")]
        threading.Thread(target=harms.freeze, args=(watchers, 1)).start()

    def change_a_key(host: str) -> bool:
        return "OK" in sh(*inside(host, "redis-cli", "-p", str(PORT), "set", "0", "planted"), check=False).stdout

    harms.blade(signal.SIGKILL, meddle)
    rack.mend()
    harms.minority(paused=1)
    until("Redis to answer", lambda: any(map(change_a_key, POOL_HOSTS)))
    programs = {name: pid for tasks in load.processes().values() for pid, name in tasks.items()}
    for number in (signal.SIGUSR1, signal.SIGUSR2):
        Held(programs["borrower0"]).send(number)
        time.sleep(0.5)
    for uri in load.open(PROCESSORS[0])[1].values():
        disk = Disk(uri)
        for page in range(100, 110):
            disk.trim(page)
    rack.launch(*inside(POOL_HOSTS[0], *map(str, load.ticking("mover0", 1)), "0.5")).wait()
    rack("resize", "keeper0", "--local", "8MiB..8MiB")
    for host in POOL_HOSTS:
        rack[host]("pool", "--size", f"{2 * POOL // MIB}MiB")
    time.sleep(8)
    Held(programs["borrower1"]).send(signal.SIGKILL)
    rack("declare-dead", f"{BLADE_HOSTS[0]}-r0-memdisk0")
    rack("stop", "keeper1")
    load.patience = 5
