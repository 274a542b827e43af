"""A mended file is applied again (docs/apply.md).

Two services on one host declare port 7000, as for different addresses. One keeps failing. CONTROL=1 gives it another port."""

import time

from harness import CONTROL, Rack, main, until

SERVICE = '[service.{}]\nlocal = "16MiB"\nfate = "svc"\nport = {}\ncommand = ["sh", "-c", "{}"]\n'


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 1, "--pipelines", 1) as rack:
        rack.spec('[class.svc]\nrestart = true\nfails_on = "error"\n')

        def apply(script):
            services = SERVICE.format("a", 7000, "exec sleep 1000") + SERVICE.format("b", 7000 + bool(CONTROL), script)
            (rack.root / "web.toml").write_text(f'tenant = "web"\n{services}')
            return rack.fw("apply", rack.root / "web.toml", check=False)

        starts = rack.root / "starts"
        apply("echo >> starts; sleep 0.2; exit 1")
        until("six starts", lambda: starts.exists() and len(starts.read_text()) >= 6)
        time.sleep(1)
        done = apply("exec sleep 1000")
        return done.returncode, f"`apply` of the mended file gave {done.returncode}: {done.stderr.strip()!r}"


main(test)
