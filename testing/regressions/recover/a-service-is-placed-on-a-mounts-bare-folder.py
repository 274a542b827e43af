"""A service names a mounted volume by its path. Host a has the mount, and no room for the service's `--local`. The service must be refused
or wait, and not sync its data to the bare folder on host b.

CONTROL=1 asks for a cap that fits host a.
"""
# id: recover-6 at 27a980e6

import os

from harness import CONTROL, Cluster, SpreadRack, inside, main, need, on_exit, unmount_beneath, wait

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }\nlocal_capacity = "256MiB"',
    "b": "racks.0 = { processors = 1 }",
}


class TwoHosts(SpreadRack):
    """Host b has the same folders as a, and none of its mounts."""

    def __getitem__(self, host):
        return Cluster(self.root / host, [*(["unshare", "--mount", "--propagation", "private"] if host == "b" else []), *inside(host)])


def test():
    with TwoHosts(SHARES) as rack:
        data, done = rack.root / "data", rack.root / "done"
        data.mkdir()
        on_exit(lambda: unmount_beneath(rack.root))
        rack.spec("[class.service]\nrestart = true\n")
        rack("tenant", "user", "default", "root")
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", data, "--fate", "service", "--name", "mount")
        script = f"echo saved > {data}/record && sync {data}/record && touch {done}; exec sleep 100"
        cap = "64MiB" if CONTROL else "512MiB"
        run = rack.attempt("run", "--detach", "--local", cap, "--fate", "service", "--name", "db", "--", "sh", "-c", script, cwd=rack.root)
        if not wait(done.exists, 10):
            need(not CONTROL, f"the service saved nothing: {run.stderr}")
            return False, f"the service did not start: {run.stderr}"
        files, said = os.listdir(data), (run.stdout + run.stderr).strip()
        where = rack.task("db")["processor"]
        return "record" not in files, f"`run` said {said!r}; the service runs on {where}, and the volume has {files}; {rack('status').splitlines()[0]}"


main(test)
