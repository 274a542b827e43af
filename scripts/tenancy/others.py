"""Jobs that are held out: nothing is tuned to them, so they show what a new tenant gets. Do not profile them."""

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
        call(folder, *load, keys)
        return ""

    return Job(["tarantool", str(PROGRAMS / "cache.lua")], client)


def clang(inputs: Path, _: float) -> Job:
    """GoogleTest's own sources, which differ much in size, four at a time."""
    source = Path("/usr/src/googletest")
    units = [unit for unit in sorted(source.glob("*/src/*.cc")) if not unit.stem.endswith(("-all", "_main"))]
    folders = " ".join(f"-I{source}/{name}{sub}" for name in ("googletest", "googlemock") for sub in ("", "/include"))
    rules = [f"all: {' '.join(f'{unit.stem}.o' for unit in units)}\n\tcksum $^"]
    rules += [f"{unit.stem}.o:\n\tclang++ -O1 {folders} -c {unit} -o $@" for unit in units]
    (inputs / "Makefile").write_text("\n".join(rules))
    return Job(["make", "-sj4", "-f", str(inputs / "Makefile")])


def polars(_: Path, scale: float) -> Job:
    """A log of visits in which few users make most of them: groups, joins and sorts."""
    script = f"""
import polars as pl
def draw(salt): return (pl.col("id").hash(salt) % 1_000_000).cast(pl.Int64)
visits = pl.select(id=pl.int_range({int(12_000_000 * scale)})).with_columns(
    user=draw(1) * draw(2) // 1_000_000 * draw(3) // 1_000_000, day=draw(4) % 90, ms=draw(5) % 5000)
users = pl.select(id=pl.int_range(1_000_000)).select(user="id", country=draw(6) * draw(7) // 10**10)
for week in range(8):
    recent = visits.lazy().filter(pl.col("day") >= 90 - 7 * (week + 1))
    by_country = recent.join(users.lazy(), on="user").group_by("country").agg(pl.len(), pl.col("ms").sum())
    print(by_country.sort("country").collect().rows())
    by_user = recent.group_by("user").agg(pl.col("ms").sum(), pl.col("day").n_unique())
    print(by_user.sort("ms", "user").tail(5).collect().rows())
"""
    return Job(["env", "POLARS_MAX_THREADS=4", sys.executable, "-c", script])


OTHERS: dict[str, Callable[[Path, float], Job]] = {job.__name__: job for job in (varnish, tarantool, clang, polars)}
