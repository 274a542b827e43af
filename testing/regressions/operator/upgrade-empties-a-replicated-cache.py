#!/usr/bin/python3
"""A Redis Cluster of six paged services runs on three hosts, each with its own network and mount namespace, with a quarter
of each server's memory local. Every master has a replica on another host. `restart --all` runs on one host after another,
with another copy of the binary, while a client writes.

The masters come back empty before Redis can fail over, and their replicas copy them. CONTROL=1 leaves the restarts out.
"""

import os
import random
import shutil
import subprocess
import threading

from harness import CONTROL, FATEWIRE, need, on_exit, own_network, verdict
from regressions.operator.area import ROOT, Cluster, sh, wait

KEYS, HOSTS = 24_000, "abc"
own_network()
sh("ip", "link", "add", "name", "br0", "type", "bridge")
sh("ip", "addr", "add", "192.0.2.254/24", "dev", "br0")
sh("ip", "link", "set", "br0", "up")
hosts, topology, addresses = {}, ["pipelines = 2"], {host: f"192.0.2.{n}" for n, host in enumerate(HOSTS, 1)}
for n, (host, address) in enumerate(addresses.items()):
    holder = subprocess.Popen(["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"], stdin=-1, stdout=-1)
    on_exit(holder.kill)
    holder.stdout.readline()
    hosts[host] = Cluster(host, prefix=["nsenter", "-t", str(holder.pid), "-n", "-m"])
    sh("ip", "link", "add", "name", f"veth{n}", "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
    sh("ip", "link", "set", f"veth{n}", "master", "br0", "up")
    wire = f"ip addr add {address}/24 dev eth0 && ip link set eth0 up && ip link set lo up"
    sh(*hosts[host].prefix, "sh", "-c", wire)
    topology += [f"[hosts.{host}]", f'address = "{address}"', f'controllers = ["ctl{n}"]']
    topology += [f"racks.0 = {{ switches = {int(n < 2)}, processors = 1, memory = 1, storage = 1 }}"]
(ROOT / "topology.toml").write_text("\n".join(topology))
a = hosts["a"]
a("credentials", "--topology", ROOT / "topology.toml")
for up in [it.spawn("up", "--detach", "--topology", ROOT / "topology.toml", "--host", h) for h, it in hosts.items()]:
    need(up.wait(100) == 0, "up")
(ROOT / "fate.toml").write_text("[class.service]\nrestart = true\n")
a("fate", "apply", ROOT / "fate.toml")
a("tenant", "user", "default", "root")


def redis(node, *argv, commands=None):
    argv = ["redis-cli", "-c", "-h", node[0], "-p", str(node[1]), *map(str, argv)]
    return subprocess.run(argv, input=commands, capture_output=True, text=True, check=False, timeout=200).stdout


def value(n):
    return random.Random(n).randbytes(1400).hex()


masters = [(addresses[host], 6001) for host in HOSTS]
replicas = [(addresses[host], 6002) for host in HOSTS[1:] + HOSTS[0]]
for address, port in masters + replicas:
    host = next(it for it in HOSTS if addresses[it] == address)
    (folder := ROOT / f"redis-{host}{port}").mkdir()
    place = ("--name", folder.name, "--fate", "service", "--on", f"{host}-r0-proc0", "--local", "8MiB")
    options = ("--port", port, "--dir", folder, "--save", "", "--protected-mode", "no", "--cluster-enabled", "yes")
    hosts[host]("run", "--detach", *place, "--", "redis-server", *options)
    need(wait(lambda node=(address, port): "PONG" in redis(node, "ping")), "a server did not start")
sh("redis-cli", "--cluster", "create", *(f"{address}:{port}" for address, port in masters), "--cluster-yes")
for master, replica in zip(masters, replicas):
    redis(replica, "cluster", "meet", *master)
    follow = ("cluster", "replicate", redis(master, "cluster", "myid").strip())
    need(wait(lambda node=replica, follow=follow: "OK" in redis(node, *follow)), "a replica has no master")
need(wait(lambda: all("link_status:up" in redis(it, "info", "replication") for it in replicas), 60), "no replication")
need(
    wait(lambda: all("cluster_state:ok" in redis(it, "cluster", "info") for it in masters)), "the cache does not serve"
)
# A tag keeps neighbouring keys on one server, which saves redirections.
key = "{{{}}}{}".format
redis(masters[0], commands="".join(f"set {key(n // 100, n)} {value(n)}\n" for n in range(KEYS)))
need(wait(lambda: sum(int(redis(it, "dbsize")) for it in replicas) == KEYS, 60), "the replicas lack keys")
need(wait(lambda: all(it["remote_bytes"] >= 2 * it["local_bytes"] for it in a.status()["tasks"])), "too little is remote")
before = a.status()["tasks"]
print("local shares:", [round(it["local_bytes"] / (it["local_bytes"] + it["remote_bytes"]), 2) for it in before])

written, is_done = list(range(KEYS)), threading.Event()


def keep_writing():
    while not is_done.wait(0.02):
        if redis(masters[0], "set", key((n := written[-1] + 1) // 100, n), value(n)).strip() == "OK":
            written.append(n)


writer = threading.Thread(target=keep_writing, daemon=True)
writer.start()
release, problems = shutil.copy(shutil.which(FATEWIRE), ROOT / "next"), []
for host, it in hosts.items():
    it.binary = str(release)
    if not CONTROL and it.show("restart", "--all", timeout=200).returncode == 0:
        problems += [f"{n} is old" for n, pid in it.pids().items() if not os.path.samefile(f"/proc/{pid}/exe", release)]
    elif not CONTROL:
        problems.append(f"`restart --all` failed on {host}")
is_done.set(), writer.join()

found = set(redis(masters[0], commands="".join(f"get {key(n // 100, n)}\n" for n in written)).split())
if lost := sum(value(n) not in found for n in written):
    problems.append(f"{lost} of {len(written)} keys are lost")
if {it["id"] for it in a.status()["tasks"] if it["state"] == "running"} != {it["id"] for it in before}:
    problems.append("some servers were ended")
verdict(problems, "; ".join(problems) or f"all {len(written)} keys are there, and no server was ended")
