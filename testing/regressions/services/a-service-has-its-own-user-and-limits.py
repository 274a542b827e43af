"""A file's `user`, `memory_max` and `cpu_weight` hold after a restart, a `down` and a restore, and a change of one restarts the service.
A service that has given up root can write its volume and cannot read its credentials. A tenant that has a user gets no other."""

import pwd

from harness import MIB, NOBODY, Rack, eventually, expect, main, own_mounts, read_proc
from regressions.memory.limited import setting

FILE = """
tenant = "{tenant}"
[volume.data]
size = "16MiB"
[service.db]
command = ["sh", "-c", "id -u >> data/starts; cat $FATEWIRE_CREDENTIALS > data/key; sync -f data; exec sleep 999"]
ready = ["sh", "-c", "test -e data/key -a $(id -u) != 0"]
volumes = {{ data = "data" }}
fate = "service"
local = "16MiB.."
memory_max = "64MiB"
cpu_weight = {weight}
user = "{user}"
"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2) as rack:
        rack.spec("version = 1\n[class.service]\nrestart = true\n")

        def apply(tenant, user, weight=50):
            (rack.root / "file.toml").write_text(FILE.format(tenant=tenant, user=user, weight=weight))
            return rack.fw("apply", rack.root / "file.toml", check=False)

        def pid(but=None):
            task = rack.task("db") or {}
            is_new = task.get("state") == "running" and task["pid"] not in (None, 0, but)
            return is_new and read_proc(task["pid"], "comm") == "sleep\n" and task["pid"]

        def check(when, but=None, uid=NOBODY, weight=50):
            eventually(f"it runs {when}", lambda: bool(pid(but)))
            new = pid(but)
            found = read_proc(new, "status").split("Uid:")[1].split()[:4], setting(new, "memory"), setting(new, "cpu")
            expect(f"its user and limits {when}", found, ([str(uid)] * 4, 64 * MIB, weight))
            return new

        done = apply("web", "nobody")
        expect(f"`apply`, which said {done.stderr!r}", done.returncode, 0)
        old = check("at first")
        files = [read_proc(old, f"cwd/data/{name}") for name in ("starts", "key")]
        expect("what it wrote, and its credentials", files, [f"{NOBODY}\n", ""])
        expect("the service after the same file", (apply("web", "nobody").returncode, pid()), (0, old))
        expect("a user that does not exist", (apply("web", "no-such-user").returncode, pid()), (1, old))
        apply("web", "nobody", 200)
        old = check("with a new weight", old, weight=200)
        rack("backup", rack.root / "saved"), rack("down"), rack.up_again()
        old = check("after `down`", old, weight=200)
        rack("stop", "db", "--tenant", "web"), rack("restore", rack.root / "saved")
        check("after a restore", old, weight=200)
        rack("stop", "db", "--tenant", "web")

        rack("tenant", "user", "ci", "daemon")
        detach = "run", "--tenant", "ci", "--detach", "--local", "16MiB", "--name", "db"
        for user in "root", "nobody":
            for done in apply("ci", user), rack.fw(*detach, "--user", user, "--", "true", check=False, cwd="/"):
                expect(f"{user} for a tenant that has a user: {done.stderr!r}", "only a task of root's" in done.stderr, True)
        rack(*detach, "--user", "daemon", "--memory-max", "64MiB", "--cpu-weight", 50, "--", "sleep", 999, cwd="/")
        check("as its tenant's user", uid=pwd.getpwnam("daemon").pw_uid)
        said = rack("run", "--local", "16MiB", "--user", "nobody", "--", "id", "-u", cwd="/")
        return said.strip() != str(NOBODY), f"in the foreground it ran as {said}"


own_mounts()
main(test)
