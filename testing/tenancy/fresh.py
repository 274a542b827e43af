"""Jobs that are held out: nothing is tuned to them, so they show what a new tenant gets. Do not profile them."""

import sys
from collections.abc import Callable
from pathlib import Path

from .jobs import PROGRAMS, Job, call
from .others import tarantool, varnish

HAPROXY = """
global
    nbthread 4
    maxconn 64
defaults
    mode http
    timeout client 15m
    timeout connect 15m
    timeout server 15m
cache objects
    total-max-size {mib}
    max-age 86400
listen front
    bind "unix@$PWD/socket"
    http-request cache-use objects
    http-response set-header Cache-Control max-age=86400
    http-response cache-store objects
    server origin "unix@$PWD/origin"
"""


def haproxy(inputs: Path, scale: float) -> Job:
    """An HTTP cache with four threads, which keeps its objects in shared memory. It gets Varnish's load."""
    mib = int(760 * scale)
    (inputs / "config").write_text(HAPROXY.format(mib=mib))
    server = f"trap 'kill -USR1 $!' TERM; /usr/sbin/haproxy -db -f {inputs}/config & wait; wait"
    return Job(["sh", "-c", server], varnish(inputs, scale).client, shared_mib=mib)


def erlang(inputs: Path, scale: float) -> Job:
    """A cache in a hash table of Erlang's, on four schedulers. It gets Tarantool's load."""
    call(inputs, "erlc", PROGRAMS / "cache.erl")
    server = f"exec erl +S 4 +sbwt none +sbwtdcpu none +sbwtdio none -noinput -pa {inputs} -s cache > log"
    return Job(["sh", "-c", server], tarantool(inputs, scale).client)


def ocaml(inputs: Path, scale: float) -> Job:
    """OCaml's native compiler builds the largest modules of its library, four at a time."""
    library = Path(call(inputs, "ocamlopt", "-where").strip())
    names = ["camlinternalFormat", "format", "scanf", "ephemeron", "set", "map", "list", "arg"]
    for name in names:
        source = (library / f"{name}.ml").read_text()
        copies = range(int(1_600_000 * scale) // len(source) + 1)
        (inputs / f"{name}.ml").write_text("".join(f"module M{i} = struct\n{source}\nend\n" for i in copies))
    objects = " ".join(f"our_{name}.o" for name in names)
    recipe = "cp $< our_$*.ml && BUILD_PATH_PREFIX_MAP=.=$(CURDIR) ocamlopt -w -a -c our_$*.ml && strip -g $@"
    (inputs / "Makefile").write_text(f"all: {objects}\n\tcksum $^\nour_%.o: {inputs}/%.ml\n\t{recipe}\n")
    return Job(["make", "-sj4", "-f", str(inputs / "Makefile")])


def chdb(_: Path, scale: float) -> Job:
    """ClickHouse's engine, on visits in which few pages get most of them: groups, a join and a sort."""
    script = f"""
from chdb.session import Session
db = Session()
def show(query): print(db.query(query))
db.query("SET max_threads = 4")
db.query('''CREATE TABLE visits ENGINE = Memory AS SELECT number AS id, cityHash64(number, 1) % 300000 AS visitor,
            toUInt32(pow(cityHash64(number, 2) % 10000 / 10000, 4) * 200000) AS page, number % 1440 AS minute,
            hex(MD5(toString(number))) AS token FROM numbers({int(12_000_000 * scale)})''')
db.query("CREATE TABLE pages ENGINE = Memory AS SELECT toUInt32(number) AS page, number % 97 AS site FROM numbers(2e5)")
for hour in range(24):
    show(f'''SELECT site % 4 AS owner, uniqExact(visitor), min(token) FROM visits JOIN pages USING page
             WHERE minute % 4 = {{hour % 4}} GROUP BY owner ORDER BY owner''')
    show(f'''SELECT visitor, count() AS views FROM visits WHERE minute > {{hour * 30}}
             GROUP BY visitor ORDER BY views DESC, visitor LIMIT 5''')
    show(f"SELECT id FROM visits WHERE intDiv(minute, 60) = {{hour}} ORDER BY token LIMIT 5")
"""
    return Job([sys.executable, "-c", script])


FRESH: dict[str, Callable[[Path, float], Job]] = {job.__name__: job for job in (haproxy, erlang, ocaml, chdb)}
