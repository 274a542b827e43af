# expected to fail: A service that fails over or is moved to another host before it has opened any file on its `volume mount` writes to the bare folder there. Start it in that folder, or use `--volume`.
# loss: lost data
"""A service names a mounted volume by its path, and first writes there after it has failed over to a host that lacks the mount.
What it syncs must reach the volume, or fail. CONTROL=1 kills no processor blade."""

import signal

from harness import CONTROL, Cluster, SpreadRack, inside, main, need, on_exit, send, unmount_beneath, wait

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 2, processors = 1, memory = 2, storage = 2 }',
    "b": "racks.0 = { processors = 1 }",
}


class TwoHosts(SpreadRack):
    """Host b has the same folders as a, and none of its mounts."""

    def __getitem__(self, host):
        return Cluster(self.root / host, [*(["unshare", "--mount", "--propagation", "private"] if host == "b" else []), *inside(host)])


def test():
    with TwoHosts(SHARES) as rack:
        data, go, done = (rack.root / name for name in ("data", "go", "done"))
        data.mkdir()
        on_exit(lambda: unmount_beneath(rack.root))
        rack.spec("[class.service]\nrestart = true\n")
        rack("tenant", "user", "default", "root")
        rack("volume", "create", "data", "--size", "32MiB")
        rack("volume", "mount", "data", data, "--fate", "service", "--name", "mount")
        script = f"until [ -e {go} ]; do sleep 0.1; done; echo saved > {data}/record && sync {data}/record && touch {done}; exec sleep 100"
        rack("run", "--detach", "--local", "64MiB", "--fate", "service", "--name", "db", "--", "sh", "-c", script, cwd=rack.root)
        first = rack.task("db")["processor"]
        if not CONTROL:
            send(rack["a"].pid(first), signal.SIGKILL)
            if not wait(lambda: (it := rack.task("db"))["state"] == "running" and it["processor"] != first, 15):
                return False, "the service waits"
        go.touch()
        if not wait(done.exists, 10):
            need(not CONTROL, "the service saved nothing")
            return False, "its write failed"
        service, mount = rack.task("db"), rack.task("mount")
        is_beside = (mount["state"], mount["processor"]) == ("running", service["processor"])
        return not is_beside, f"the service has synced on {service['processor']}, and the mount is {mount['state']} on {mount['processor']}"


main(test)
