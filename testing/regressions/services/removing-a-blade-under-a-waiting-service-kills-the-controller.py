"""Two services declare one port. One keeps crashing, and waits on a processor blade for its next start. The operator
removes that blade, which has no task. The controller must live on. CONTROL=1 gives the services different ports."""

import re

from harness import CONTROL, Rack, main, need, wait

SERVICE = '[service.{}]\ncommand = ["sh", "-c", "{}"]\nlocal = "16MiB"\nfate = "svc"\nport = {}\n'


def test():
    with Rack("--processors", 3, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        steady = SERVICE.format("steady", "exec sleep 1000", 6379)
        shaky = SERVICE.format("shaky", "until [ -e crash ]; do sleep 0.1; done; kill -KILL $$", 6379 + CONTROL)
        (rack.root / "web.toml").write_text(f'tenant = "web"\n{steady}{shaky}')
        rack("apply", rack.root / "web.toml")
        (rack.root / "crash").touch()

        def idle_blade():
            found = re.findall(r"shaky starts again on (\S+) in (\S+)", rack("events"))[-1:]
            return next((it for it, time in found if not time.endswith("ms") and not rack.part(it)["tasks"]), None)

        removal = rack.attempt("remove", need(wait(idle_blade, 30), "a long wait on an idle blade"), timeout=20)
        panics = [line for n in range(3) for line in rack.log(f"ctl{n}").splitlines() if "panicked" in line]
        return panics or removal.returncode, f"remove says {removal.stderr!r}; panics: {panics[:1]}"


main(test)
