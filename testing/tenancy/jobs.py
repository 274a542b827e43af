"""Ordinary programs whose output depends only on their size. At scale 1 each takes seconds and hundreds of MiB."""

import base64
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .packages import KEPT

PROGRAMS = Path(__file__).with_name("programs")
SELF_CHECKING = Path(__file__).resolve().parents[2] / "crates/fatewire/tests/tenants"


class Failed(Exception):
    """A run gave no answer, or a wrong one."""


def call(folder: Path, *command: object) -> str:
    done = subprocess.run(list(map(str, command)), cwd=folder, capture_output=True, text=True, check=False)
    if done.returncode:
        raise Failed(f"{Path(str(command[0])).name} ended with {done.returncode}: {done.stderr.strip()[-300:]}")
    return done.stdout


def compile_c(inputs: Path, name: str, folder: Path = SELF_CHECKING) -> str:
    call(inputs, "cc", "-O2", "-pthread", "-o", name, folder / f"{name}.c")
    return str(inputs / name)


@dataclass
class Job:
    """Each run has a fresh folder. Its answer is the command's output, with what the two functions return."""

    command: list[str]
    client: Callable[[Path], str] | None = None
    """Drives a server that listens on `socket`, which then gets a SIGTERM. It is timed, and is not confined."""
    afterwards: Callable[[Path], str] = lambda _: ""
    """Reads what the command left. It is not timed."""
    home: str | None = None
    """Where its folders are made, if the speed of the disk is to be left out."""
    shared_mib: int = 0
    """The shared memory that it fills."""


REDIS = "redis-server --port 0 --unixsocket socket --save '' --logfile log --enable-debug-command yes"


def ask_redis(folder: Path, *words: str) -> str:
    return call(folder, "redis-cli", "-s", "socket", *words)


class Cache:
    """Half of each Redis value is random. memcached's are wholly random, so its memory cannot be compressed."""

    def __init__(self, name: str, inputs: Path, scale: float, contents: str | None = None) -> None:
        """`contents` is the percentage of each value that is random, or `records` for JSON."""
        self.keys = int({"redis": 600_000, "memcached": 350_000}[name] * scale)
        size, random = {"redis": (700, 50), "memcached": (1800, 100)}[name]
        self.load = [compile_c(inputs, "cache_load"), name, "socket", self.keys, size, contents or random]
        server = {"redis": REDIS, "memcached": "memcached -u root -s socket -t 4 -M -m 65536"}[name]
        self.command = ["sh", "-c", f"exec {server}"]

    def job(self, between: Callable[[Path], object] = lambda _: None, passes: int = 1) -> Job:
        """It stores each key, and then makes `passes` requests for each on average."""

        def client(folder: Path) -> str:
            call(folder, *self.load)
            between(folder)
            (folder / "figures").write_text(call(folder, *self.load, self.keys * passes))
            return ""

        return Job(self.command, client)


def redis_saving(inputs: Path, scale: float) -> Job:
    """A fork saves the data while the requests change it. A native server then reads what was saved."""
    plain = Cache("redis", inputs, scale).job(lambda folder: ask_redis(folder, "bgsave"))

    def client(folder: Path) -> str:
        assert plain.client
        plain.client(folder)
        while "rdb_bgsave_in_progress:1" in ask_redis(folder, "info", "persistence"):
            time.sleep(0.05)
        return ask_redis(folder, "dbsize")

    return Job(plain.command, client, lambda folder: read_dump(folder, "debug", "digest"))


def read_dump(folder: Path, *question: str) -> str:
    call(folder, "redis-check-rdb", "dump.rdb")
    with subprocess.Popen(["sh", "-c", f"exec {REDIS}"], cwd=folder) as server:
        try:
            while server.poll() is None and "\nloading:0" not in call(
                folder, "sh", "-c", "redis-cli -s socket info; :"
            ):
                time.sleep(0.05)
            return ask_redis(folder, *question)
        finally:
            server.kill()


def make(inputs: Path, source: str, recipe: str) -> Job:
    (inputs / "unit").write_text(source)
    rules = f"all: 1.o 2.o 3.o 4.o\n\tcksum $^\n%.o:\n\t{recipe} - -o $@ < {inputs}/unit\n"
    (inputs / "Makefile").write_text(rules)
    return Job(["make", "-sj4", "-f", str(inputs / "Makefile")])


def gcc(inputs: Path, scale: float) -> Job:
    unit = """auto f{0}(std::vector<std::array<long, {0}>> rows) {{
        std::stable_sort(rows.begin(), rows.end());
        return std::set(rows.begin(), rows.end());
    }}"""
    headers = [f"#include <{name}>" for name in ("algorithm", "array", "set", "vector")]
    source = "\n".join(headers + [unit.format(i + 1) for i in range(int(24 * scale) + 1)])
    return make(inputs, source, "g++ -std=c++20 -O1 -g -frandom-seed=1 -fdebug-prefix-map=$(CURDIR)=. -c -x c++")


def units(inputs: Path, scale: float) -> Job:
    """Many small C files, each of which takes a driver, a compiler and an assembler."""
    function = 'int f{0}(char *s) {{ int t = 0; for (; *s; s++) t += *s * {0} + printf("%d", t); return t; }}'
    (inputs / "unit.c").write_text("\n".join(["#include <stdio.h>", "#include <stdlib.h>", *map(function.format, range(20))]))
    objects = " ".join(f"{number}.o" for number in range(int(400 * scale)))
    (inputs / "Makefile").write_text(f"all: {objects}\n\tcat $^ | cksum\n%.o:\n\tcc -O2 -c {inputs}/unit.c -o $@\n")
    return Job(["make", "-sj4", "-f", str(inputs / "Makefile")])


def rustc(inputs: Path, scale: float) -> Job:
    unit = """pub fn f{0}(rows: Vec<[u64; {0}]>) -> String {{
        format!("{{:?}}", rows.into_iter().collect::<std::collections::BTreeSet<_>>())
    }}"""
    source = "\n".join(unit.format(i + 1) for i in range(int(40 * scale) + 1))
    flags = "--edition 2021 --crate-type lib --emit obj -C codegen-units=1 -g --remap-path-prefix $(CURDIR)=."
    return make(inputs, source, f"rustc {flags}")


def sandbox(inputs: Path, scale: float) -> Job:
    """The build of `gcc` inside bubblewrap, with its own namespaces and its own first process."""
    walls = "--unshare-all --die-with-parent --new-session --ro-bind / / --dev /dev --proc /proc --tmpfs /run"
    script = f'exec bwrap {walls} --bind "$PWD" "$PWD" --setenv TMPDIR /run "$@"'
    return Job(["sh", "-c", script, "sh", *gcc(inputs, scale).command])


def duckdb(_: Path, scale: float, passes: int = 1) -> Job:
    script = f"""
import duckdb
db = duckdb.connect(config={{"threads": 4}})
db.sql("SET enable_progress_bar = false")
db.sql('''CREATE TABLE sales AS SELECT i AS id, hash(i) % 50000 AS shop, hash(i + 1) % 365 AS day,
          hash(i + 2) % 100000 AS cents, md5(i::TEXT) AS receipt FROM range({int(8_000_000 * scale)}) AS t(i)''')
for month in [*range(6)] * {passes}:
    print(db.sql(f'''SELECT day % 7, sum(cents), max(receipt) FROM sales WHERE day // 30 <> {{month}}
                     GROUP BY ALL ORDER BY ALL''').fetchall())
    print(db.sql(f'''SELECT count(*), sum(id) FROM sales
                     JOIN (SELECT shop, max(cents) AS cents FROM sales WHERE day > {{month}} GROUP BY shop)
                     USING (shop, cents)''').fetchall())
"""
    return Job([sys.executable, "-c", script])


def java(inputs: Path, scale: float, passes: int = 6) -> Job:
    call(inputs, "javac", "-d", ".", PROGRAMS / "Records.java")
    heap = f"-Xmx{int(32 + 800 * scale)}m"
    sizes = str(int(300_000 * scale)), str(passes)
    # By default a JVM prints its warnings on stdout, among the answers.
    options = [heap, "-XX:ActiveProcessorCount=4", "-Xlog:disable", "-Xlog:all=warning:stderr"]
    return Job(["java", *options, "-cp", str(inputs), "Records", *sizes])


def go(inputs: Path, scale: float, passes: int = 6) -> Job:
    shutil.copy(PROGRAMS / "records.go", inputs)
    call(inputs, "env", f"GOCACHE={KEPT}/go", "go", "build", "records.go")
    return Job(["env", "GOMAXPROCS=4", str(inputs / "records"), str(int(200_000 * scale)), str(passes)])


def clang(inputs: Path, _: float) -> Job:
    """GoogleTest's own sources, which differ much in size, four at a time."""
    source = Path("/usr/src/googletest")
    units = [unit for unit in sorted(source.glob("*/src/*.cc")) if not unit.stem.endswith(("-all", "_main"))]
    folders = " ".join(f"-I{source}/{name}{sub}" for name in ("googletest", "googlemock") for sub in ("", "/include"))
    rules = [f"all: {' '.join(f'{unit.stem}.o' for unit in units)}\n\tcksum $^"]
    rules += [f"{unit.stem}.o:\n\tclang++ -O1 {folders} -c {unit} -o $@" for unit in units]
    (inputs / "Makefile").write_text("\n".join(rules))
    return Job(["make", "-sj4", "-f", str(inputs / "Makefile")])


def polars(_: Path, scale: float, passes: int = 1) -> Job:
    """A log of visits in which few users make most of them: groups, joins and sorts."""
    script = f"""
import polars as pl
def draw(salt): return (pl.col("id").hash(salt) % 1_000_000).cast(pl.Int64)
visits = pl.select(id=pl.int_range({int(12_000_000 * scale)})).with_columns(
    user=draw(1) * draw(2) // 1_000_000 * draw(3) // 1_000_000, day=draw(4) % 90, ms=draw(5) % 5000)
users = pl.select(id=pl.int_range(1_000_000)).select(user="id", country=draw(6) * draw(7) // 10**10)
for week in [*range(8)] * {passes}:
    recent = visits.lazy().filter(pl.col("day") >= 90 - 7 * (week + 1))
    by_country = recent.join(users.lazy(), on="user").group_by("country").agg(pl.len(), pl.col("ms").sum())
    print(by_country.sort("country").collect().rows())
    by_user = recent.group_by("user").agg(pl.col("ms").sum(), pl.col("day").n_unique())
    print(by_user.sort("ms", "user").tail(5).collect().rows())
"""
    return Job(["env", "POLARS_MAX_THREADS=4", sys.executable, "-c", script])


def sqlite(_: Path, scale: float) -> Job:
    script = f"""
CREATE TABLE t(id INTEGER PRIMARY KEY, k, v);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {int(2_000_000 * scale)})
INSERT INTO t SELECT i, i * 7919 % 1000, printf('%0100d', i) FROM n;
SELECT k % 7, count(*), max(v) FROM t GROUP BY k % 7;
SELECT sum(length(v)) FROM t WHERE v LIKE '%77%';
"""
    return Job(["sqlite3", ":memory:", script])


def postgres(_: Path, scale: float) -> Job:
    """The tables are larger than the buffers. The server refuses to run as root."""
    branches = int(20 * scale) + 1
    as_nobody = 'chown nobody . && exec setpriv --reuid=65534 --regid=65534 --clear-groups bash -c "$0" bank "$@"'
    sizes = [str(size) for size in (12 * branches, branches, 250 * branches)]
    return Job(["sh", "-c", as_nobody, (PROGRAMS / "bank.sh").read_text(), *sizes], shared_mib=12 * branches)


def python(_: Path, scale: float) -> Job:
    script = f"""
import collections, random
random.seed(1)
rows = [str(i) * 40 for i in range({int(1_500_000 * scale)})]
print(collections.Counter(rows[int(len(rows) * random.random() ** 12)][-1] for _ in range(len(rows) // 5)))
print(sum(map(len, rows)))
"""
    return Job([sys.executable, "-c", script])


def sort(inputs: Path, scale: float) -> Job:
    """Random lines, which no fast compressor shrinks, merged in an order that no read-ahead can guess."""
    draw = random.Random(1)
    with (inputs / "lines").open("wb") as file:
        file.writelines(base64.b64encode(draw.randbytes(1500)) + b"\n" for _ in range(int(150_000 * scale)))
    return Job(["bash", "-o", "pipefail", "-c", f"LC_ALL=C sort -S 4G --parallel=4 {inputs}/lines | sha256sum"])


def configure(inputs: Path, _: float) -> Job:
    """Libtool's library: a thousand short processes, none of which is large."""
    call(inputs, "libtoolize", "--copy", "--ltdl=source")
    call(inputs / "source", "autoreconf", "--install", "--force")
    steps = f"{inputs}/source/configure --enable-ltdl-install CFLAGS=-O2 > /dev/null && make -s > /dev/null"
    return Job(["sh", "-c", f"{steps} && cksum config.h .libs/*.o"])


def large(inputs: Path, _: float) -> Job:
    """memcached with over 16 GiB of values."""
    load = [compile_c(inputs, "cache_load"), "memcached", "socket", 4_300_000, 4000, 100]

    def client(folder: Path) -> str:
        call(folder, *load)
        call(folder, *load, 1_000_000)
        return ""

    return Job(Cache("memcached", inputs, 1).command, client)


JOBS: dict[str, Callable[[Path, float], Job]] = {
    "redis": lambda inputs, scale: Cache("redis", inputs, scale).job(),
    "redis-bgsave": redis_saving,
    "memcached": lambda inputs, scale: Cache("memcached", inputs, scale).job(),
    **{job.__name__: job for job in (gcc, units, clang, rustc, sandbox, duckdb, polars)},
    **{job.__name__: job for job in (java, go, sqlite, postgres, python, sort, configure, large)},
    # These work on for several times as long as they take to fill their memory.
    "redis-long": lambda inputs, scale: Cache("redis", inputs, scale).job(passes=6),
    "memcached-long": lambda inputs, scale: Cache("memcached", inputs, scale).job(passes=8),
    "java-long": partial(java, passes=72),
    "go-long": partial(go, passes=60),
    "duckdb-long": partial(duckdb, passes=3),
    "polars-long": partial(polars, passes=2),
}


def prepare(name: str, scratch: Path, scale: float) -> Job:
    """Builds what a job needs, once for all of its runs."""
    (scratch / name).mkdir()
    return JOBS[name](scratch / name, scale)
