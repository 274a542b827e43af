"""A backup names only the folder of another tenant's mount, as older ones do for every mount. On several hosts, any could have some
volume on that folder, so `restore` must not start the service, and must say why. CONTROL=1 has it work outside the mount."""

from harness import CONTROL, expect, own_mounts, own_network, verdict
from regressions.operator.area import ROOT, Hosts

own_network()
own_mounts()
hosts = Hosts({"a": "switches = 2, processors = 1, memory = 2, storage = 2", "b": "processors = 1"}, {"a": "ctl0"})
a, data, other = hosts["a"], ROOT / "data", ["--tenant", "other"]
hosts.up()
(ROOT / "spec.toml").write_text("version = 1\n[class.service]\nrestart = true\n")
a("fate", "apply", ROOT / "spec.toml"), a("tenant", "user", "other", "root")
a("volume", "create", "data", "--size", "16MiB", *other)
a("volume", "mount", "data", data, "--fate", "service", "--name", "mount", *other)
a("run", "--detach", "--local", "16MiB", "--fate", "service", "--name", "db", "--", "sleep", 999, cwd=ROOT if CONTROL else data)
a("backup", ROOT / "saved"), a("stop", "db"), a("stop", "mount", *other)
done = a.show("restore", ROOT / "saved")
running = {it["name"] for it in a.status()["tasks"] if it["state"] == "running"}
expect("the mount's start", "mount" in running, True)
is_refused = "db" not in running and "which host" in done.stderr
verdict(is_refused == CONTROL, f"{running} run, and `restore` said {done.stderr!r}")
