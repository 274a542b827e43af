"""Three hosts, each with its own network, mounts and processes, so that one can die as a machine does."""

import os
import signal
import subprocess
from pathlib import Path

from harness import CONTROL, need, on_exit, own_network
from regressions.operator.area import ROOT, Cluster, sh, wait

SPEC = '[class.database]\nrestart = true\nfails_on = "error"\n'


class Machine(Cluster):
    def __init__(self, name, number):
        super().__init__(name)
        self.link = f"veth{number}"
        namespaces = "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"
        # The shell reaps the host's orphans.
        self.holder = subprocess.Popen(["unshare", *namespaces, "sh", "-c", "sleep 600; :"])
        children = Path(f"/proc/{self.holder.pid}/task/{self.holder.pid}/children")
        self.init = int(need(wait(children.read_text, step=0.01), "the host's first process"))
        need(wait(lambda: Path(f"/proc/{self.init}/comm").read_text() == "sh\n", step=0.01), "the host's shell")
        self.prefix = ["nsenter", "-t", str(self.init), "--net", "--mount", "--pid", f"--wdns={ROOT}"]
        sh("ip", "link", "add", self.link, "type", "veth", "peer", "name", "eth0", "netns", self.init)
        sh("ip", "link", "set", self.link, "master", "br0", "up")
        self.sh(f"ip addr add 192.0.2.{number}/24 dev eth0; ip link set eth0 up; ip link set lo up")
        on_exit(self.die)

    def sh(self, script):
        return sh(*self.prefix, "sh", "-ec", script).stdout

    def die(self):
        """The host falls silent first, so that no peer hears a connection end."""
        if self.holder.poll() is None:
            sh("ip", "link", "set", self.link, "down")
            os.kill(self.init, signal.SIGKILL)
            self.holder.kill()
            self.holder.wait()

    def running(self, name):
        return next((it for it in self.status()["tasks"] if (it["name"], it["state"]) == (name, "running")), None)


def three_machines():
    """Starts a rack on hosts a, b and c, with the class `database`, and root as the tenant's user."""
    own_network()
    sh("ip", "link", "add", "br0", "up", "type", "bridge")
    sh("ip", "addr", "add", "192.0.2.9/24", "dev", "br0")
    hosts, lines = {}, ["pipelines = 1"]
    for number, name in enumerate("abc", 1):
        hosts[name] = Machine(name, number)
        lines += [f"[hosts.{name}]", f'address = "192.0.2.{number}"', f'controllers = ["ctl{number}"]']
        lines += [f"racks.0 = {{ switches = {int(number < 3)}, processors = 2, memory = 1, storage = 1 }}"]
    (ROOT / "topology.toml").write_text("\n".join(lines))
    (ROOT / "fate.toml").write_text(SPEC)
    hosts["a"]("credentials", "--topology", ROOT / "topology.toml")
    starts = [it.spawn("up", "--detach", "--topology", ROOT / "topology.toml", "--host", name) for name, it in hosts.items()]
    need(all(it.wait(100) == 0 for it in starts), "up")
    hosts["a"]("fate", "apply", ROOT / "fate.toml")
    if not CONTROL:
        hosts["a"]("tenant", "user", "default", "root")
    return hosts.values()
