"""`apply` restarts a service that takes a while to stop, and the nightly backup runs meanwhile. The service ran before
and runs afterwards, so a restore must bring it back. CONTROL=1 backs up once `apply` has ended."""

from harness import CONTROL, PIPED, Rack, main, need, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
SCRIPT = "trap 'touch stopping; until [ -e go ]; do sleep 0.1; done; exit' TERM; touch up; while sleep 0.1; do :; done"


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        file, saved = old.root / "web.toml", old.root / "saved"
        old.spec("[class.svc]\nrestart = true\n")
        text = f'tenant = "web"\n[service.db]\ncommand = ["sh", "-c", "{SCRIPT}"]\nlocal = "16MiB"\nfate = "svc"\n'
        file.write_text(text + 'ready = ["test", "-e", "up"]\n')
        old("apply", file)
        old("backup", saved)
        file.write_text(text + 'environment = { RELEASE = "2" }\n')
        apply = old.launch(*old.argv("apply", file), **PIPED)
        need(wait((old.root / "stopping").exists), "the service to be asked to stop")
        if not CONTROL:
            old.attempt("backup", saved, timeout=10)
        (old.root / "go").touch()
        need(apply.wait(30) == 0, "apply")
        if CONTROL:
            old("backup", saved)
        old("down")
        said = new("restore", saved)
        return not new.task("db"), said


main(test)
