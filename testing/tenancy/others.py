"""Two caches, a build and an analytics engine, which were once held out. `fresh.py` has those that are now."""

import sys
from collections.abc import Callable
from pathlib import Path

from .jobs import PROGRAMS, Job, call, compile_c


def varnish(inputs: Path, scale: float) -> Job:
    """An HTTP cache with a pool of threads, whose objects differ in size and popularity."""
    load = compile_c(inputs, "http_load", PROGRAMS)
    options = "-F -j none -T none -l 2M -t 86400 -s malloc,64G -p thread_pools=1 -p thread_pool_min=16"
    server = f'exec /usr/sbin/varnishd {options} -n "$PWD/state" -a "$PWD/socket" -b "$PWD/origin"'
    sizes = int(80_000 * scale), int(400_000 * scale)
    return Job(["sh", "-c", server], lambda folder: call(folder, load, "socket", "origin", *sizes))


def tarantool(inputs: Path, scale: float) -> Job:
    """A cache with one thread and a tree for its index, behind memcached's protocol."""
    keys = int(500_000 * scale)
    load = [compile_c(inputs, "cache_load"), "memcached", "socket", keys, 1100, 70]

    def client(folder: Path) -> str:
        call(folder, *load)
        (folder / "figures").write_text(call(folder, *load, keys))
        return ""

    return Job(["tarantool", str(PROGRAMS / "cache.lua")], client)


def gobuild(inputs: Path, _: float) -> Job:
    """Go's toolchain rebuilds a part of its library, with four compilers that each have threads and a collector."""
    imports = "".join(f'import _ "{name}"\n' for name in ("encoding/json", "go/types", "regexp", "text/template"))
    (inputs / "main.go").write_text(f"package main\n{imports}func main() {{}}\n")
    build = f'GOCACHE="$PWD/cache" GOMAXPROCS=4 CGO_ENABLED=0 go build -a -trimpath -o built {inputs}/main.go'
    return Job(["sh", "-c", f"{build} && cksum built"])


def datafusion(_: Path, scale: float) -> Job:
    """Orders in which few customers place most of them: joins, groups and a window."""
    script = f"""
import datafusion
db = datafusion.SessionContext(datafusion.SessionConfig().with_target_partitions(4))
def show(query): print(db.sql(query).to_pydict())
show('''CREATE TABLE orders AS SELECT value AS id,
        (value * 7919 % 1009) * (value * 104729 % 1013) * (value * 31 % 997) / 2000 AS customer,
        value * 613 % 365 AS day, value * 2654435761 % 90001 AS cents, md5(value::TEXT) AS note
        FROM range({int(8_000_000 * scale)})''')
show("CREATE TABLE customers AS SELECT value AS customer, value * 7907 % 199 AS town FROM range(500000)")
for month in range(8):
    show(f'''SELECT town % 5 AS area, sum(cents), max(note) FROM orders JOIN customers USING (customer)
             WHERE day / 30 <> {{month}} GROUP BY area ORDER BY area''')
    show(f'''SELECT customer, sum(cents) AS spent, max(day) FROM orders WHERE day / 90 = {{month % 4}}
             GROUP BY customer ORDER BY spent DESC, customer LIMIT 5''')
    show(f'''SELECT sum(id) FROM (SELECT id, rank() OVER (PARTITION BY day ORDER BY cents, id) AS place
             FROM orders WHERE day / 30 = {{month}}) WHERE place < 10''')
"""
    return Job(["env", "TOKIO_WORKER_THREADS=4", sys.executable, "-c", script])


OTHERS: dict[str, Callable[[Path, float], Job]] = {
    job.__name__: job for job in (varnish, tarantool, gobuild, datafusion)
}
