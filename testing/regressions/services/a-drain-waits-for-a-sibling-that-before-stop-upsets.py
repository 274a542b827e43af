"""A service's `before_stop` makes its sibling fail its check for a few seconds, as handing over a role would. The drain must wait
for the sibling and then succeed. With MODE=gone the other processor blade is killed meanwhile, and the refusal must not advise
`stop --force`. CONTROL=1 has a `before_stop` that does nothing."""
# variants: MODE=gone

from harness import CONTROL, MODE, eventually, main, wait
from tenant_files import FileRack, service


def test():
    with FileRack(2) as rack:
        hook = "true" if CONTROL else "touch upset; while test ! -e seen; do sleep 0.05; done"
        hook, check = f"before_stop = ['sh', '-c', '{hook}']", "ready = ['test', '!', '-e', 'upset']\nready_every = '1s'"
        rack("drain", "r0-proc1")
        rack.write(primary := service("primary", more=f"min_uptime = '0s'\n{hook}"))
        rack("apply", rack.file)
        rack("undrain", "r0-proc1")
        rack.write(primary, service("replica", more=f"min_uptime = '0s'\n{check if MODE is None else ''}"))
        rack("apply", rack.file)
        with open(rack.root / "said", "w") as said:
            drain = rack.launch(*rack.argv("drain", "r0-proc0"), stderr=said)
        if not CONTROL:
            eventually("the hook", (rack.root / "upset").exists)
            if MODE == "gone":
                rack.kill("r0-proc1")
                eventually("the blade's death", lambda: rack.part("r0-proc1")["state"], "dead")
            else:
                eventually("the sibling's check", lambda: "fails its check" in rack("events"))
            (rack.root / "seen").touch()
            wait(lambda: drain.poll() is not None, 2)
            (rack.root / "upset").unlink()
        status, said = drain.wait(60), (rack.root / "said").read_text()
        return "--force" in said or status != (MODE == "gone" and not CONTROL), f"the drain gave {status}: {said}"


main(test)
