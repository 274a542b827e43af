"""Controller replicas and their logs: clusters that can be asked for reports while they have no majority."""

import json
import subprocess

from harness import Cluster, Patience, SpreadRack, scratch_folder

PATIENCE = Patience(step=0.1)
wait, until = PATIENCE.wait, PATIENCE.until


def serves(status):
    return not status["stale"] and status["racks"] and all(rack["serving"] for rack in status["racks"])


class Host(Cluster):
    grace, stop_timeout = "1s", 20

    def report(self, *words):
        """A command's JSON, or None if it has printed none."""
        try:
            return json.loads(self.attempt(*words, "--json").stdout)
        except ValueError:
            return None

    def status(self):
        tables = "racks", "parts", "tasks", "regions", "volumes"
        return self.report("status") or {"stale": True} | {table: [] for table in tables}

    def pids(self):
        return {name: pid for name, pid in self.pids_by_command_line().items() if (self.dir / "locks" / name).exists()}

    def begin_start(self, *names):
        """Starts parts, and does not wait for them to join."""
        child = subprocess.Popen(self.argv("start", *names), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait(lambda: child.poll() is not None or set(names) <= set(self.pids()), 10, 0.01)
        return child

    def replicas(self, rack=0):
        """Each running replica's report on one rack."""
        rows = self.report("controller", "list") or []
        return {row["name"]: it for row in rows for it in row["racks"] if it["rack"] == rack}

    def leader(self, rack=0):
        return next((name for name, it in self.replicas(rack).items() if it["leads"]), None)

    def settled(self, count):
        rows = self.report("controller", "list") or []
        return len(rows) == count and all(
            r["racks"] and all(it["caught_up"] and not it["without_vote"] and not it["trouble"] for it in r["racks"])
            for r in rows
        )

    def serving(self):
        return serves(self.status())

    def log_file(self, name):
        return self.dir / "parts" / name / "raft.redb"


class OneHost(Host):
    """A whole cluster, which runs during a `with` block."""

    def __init__(self, *shape):
        self.shape, self.root = shape, scratch_folder()
        super().__init__(self.root / "c")

    def __enter__(self):
        try:
            self.up("--pipelines", 2, *self.shape)
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_):
        self.stop()


class Hosts(SpreadRack):
    host_type = Host
