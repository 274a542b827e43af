"""Root applies the files of two tenants. Neither's services may come to read the other's credentials or the cluster's secret.

`shop` has a user. Its services, one of which has a volume, and their checks run as that user. `blog` and `wiki` have none, so
they would share root, and the second is refused until it has one. Its service then tries to read all the others' files."""

from pathlib import Path

from harness import Rack, expect, main, until

SERVICE = """
[service.{name}]
command = ["sh", "-c", "{script}; echo done; exec sleep 600"]
local = "16MiB"
"""
VOLUME = """volumes = { data = "data" }
environment = { LD_LIBRARY_PATH = "data" }
ready = ["sh", "-c", "test -e data/file -a $LD_LIBRARY_PATH = data && touch data/checked"]

[volume.data]
size = "32MiB"
"""


def test():
    with Rack("--racks", 2) as rack:
        rack.root.chmod(0o755)

        def apply(tenant, text):
            (rack.root / f"{tenant}.toml").write_text(f'tenant = "{tenant}"\n{text}')
            return rack.attempt("apply", rack.root / f"{tenant}.toml")

        def output(tenant, name):
            logs = "logs", "--tenant", tenant, name
            return until(f"{name} to finish", lambda: "done" in (it := rack(*logs)) and it).split()[:-1]

        rack("tenant", "user", "shop", "nobody")
        keys = "echo $FATEWIRE_CREDENTIALS; id -un"
        stored = f"{keys}; touch data/file; until test -e data/checked; do sleep 0.01; done; stat -c %U data/[fc]*"
        done = apply("shop", SERVICE.format(name="cache", script=keys) + SERVICE.format(name="db", script=stored) + VOLUME)
        expect(f"shop's status ({done.stderr})", done.returncode, 0)
        cache, db = output("shop", "cache"), output("shop", "db")
        expect("the users of shop's services and of their check", cache[1:] + db[1:], ["nobody"] * 4)
        pager = Path(f"/proc/{rack.task('db')['pid']}/stat").read_text().rpartition(")")[2].split()[1]
        variables = Path(f"/proc/{pager}/environ").read_bytes().split(b"\0")
        expect("root's process loads libraries from the volume", b"LD_LIBRARY_PATH=data" in variables, False)

        expect("blog's status", apply("blog", SERVICE.format(name="web", script=keys)).returncode, 0)
        files = " ".join([cache[0], db[0], output("blog", "web")[0], str(rack.dir / "secrets/authority")])
        spy = SERVICE.format(name="spy", script=f"for it in {files} $FATEWIRE_CREDENTIALS; do cat $it 2>&1 | grep -c denied; done")
        expect("wiki is refused root", "fatewire tenant user wiki" in apply("wiki", spy).stderr, True)
        elsewhere = rack.attempt("run", "--detach", "--rack", 1, "--tenant", "wiki", "--local", "16MiB", "--", "true")
        expect("also in another rack", "fatewire tenant user wiki" in elsewhere.stderr, True)
        rack("tenant", "user", "wiki", "daemon")
        expect("wiki's status with a user", apply("wiki", spy).returncode, 0)
        denied = output("wiki", "spy")
        return denied != ["1", "1", "1", "1", "0"], f"of four foreign files and its own, it was denied: {denied}"


main(test)
