"""Installs what the jobs need, from Debian and PyPI."""

import importlib.util
import os
import subprocess
import sys
from pathlib import Path

KEPT = Path(__file__).resolve().parents[2] / "target/tenancy"
"""Holds what is worth keeping between benchmarks."""

# For each job or row, a file that it needs and the Debian package that has it.
DEBIAN = {
    "redis": {"bin/redis-server": "redis-server", "bin/redis-cli": "redis-tools"},
    "memcached": {"bin/memcached": "memcached"},
    "gcc": {"bin/g++": "g++"},
    "java": {"bin/javac": "default-jdk-headless"},
    "go": {"bin/go": "golang-go"},
    "gobuild": {"bin/go": "golang-go"},
    "sqlite": {"bin/sqlite3": "sqlite3"},
    "varnish": {"sbin/varnishd": "varnish"},
    "tarantool": {"bin/tarantool": "tarantool"},
    "haproxy": {"sbin/haproxy": "haproxy"},
    "erlang": {"bin/erlc": "erlang-base"},
    "ocaml": {"bin/ocamlopt": "ocaml"},
    "clang": {"bin/clang++": "clang", "src/googletest": "googletest"},
    "configure": {"bin/libtoolize": "libtool", "bin/automake": "automake", "include/ltdl.h": "libltdl-dev"},
    "tls": {"bin/ip": "iproute2"},
}
ALWAYS = {"bin/cc": "gcc", "bin/make": "make", "bin/pip": "python3-pip"}
PYPI = ["chdb", "datafusion", "duckdb", "polars"]


def install(names: list[str]) -> None:
    files = ALWAYS | {file: package for name in names for file, package in DEBIAN.get(name, {}).items()}
    if missing := [package for file, package in files.items() if not Path("/usr", file).exists()]:
        env = os.environ | {"DEBIAN_FRONTEND": "noninteractive"}
        for step in (["update"], ["install", "-y", "--no-install-recommends", *missing]):
            subprocess.run(["apt-get", "-qq", *step], env=env, stdout=subprocess.DEVNULL, check=True)
    folder = os.environ["PYTHONPATH"] = str(KEPT / "python")
    sys.path.append(folder)
    if missing := [name for name in PYPI if name in names and not importlib.util.find_spec(name)]:
        subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", folder, *missing], check=True)
